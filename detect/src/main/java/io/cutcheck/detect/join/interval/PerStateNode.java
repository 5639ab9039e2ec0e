package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.StateFunction;
import io.cutcheck.trace.Timestamps;

/** Reads what the run keeps for every state. Over a range of states, it must never fall. */
public class PerStateNode extends Node {
  private final StateRange state;
  private final StateFunction function;

  public PerStateNode(StateRange state, StateFunction function) {
    super(state.isSingle());
    this.state = state;
    this.function = function;
  }

  /** These are read at scattered states, and a loop that calls nothing overlaps more misses. */
  public static Node ofTimestamps(StateRange state, Timestamps times) {
    return new PerStateNode(state, times::floorAt) {
      @Override
      void read(int[] process, int[] at, long[] values, int size) {
        for (int row = 0; row < size; row++) {
          values[row] = times.floorAt(process[row], at[row]);
        }
      }
    };
  }

  @Override
  public void evaluate(Batch batch) {
    state.load(batch);
    read(state.process, state.from, low, batch.size());
    if (!isExact()) {
      read(state.process, state.to, high, batch.size());
    }
  }

  void read(int[] process, int[] at, long[] values, int size) {
    for (int row = 0; row < size; row++) {
      values[row] = function.valueAt(process[row], at[row]);
    }
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    state.proposeEveryState(rows, count, splits);
  }
}
