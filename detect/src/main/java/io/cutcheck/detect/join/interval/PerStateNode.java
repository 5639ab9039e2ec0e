package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.StateFunction;

/** Reads what the run keeps for every state. Over a range of states, it must never fall. */
public final class PerStateNode extends Node {
  private final StateRange state;
  private final StateFunction function;

  public PerStateNode(StateRange state, StateFunction function) {
    super(state.isSingle());
    this.state = state;
    this.function = function;
  }

  @Override
  public void evaluate(Batch batch) {
    state.load(batch);
    read(state.process, state.from, low, batch.size());
    if (!isExact()) {
      read(state.process, state.to, high, batch.size());
    }
  }

  private void read(int[] process, int[] at, long[] values, int size) {
    for (int row = 0; row < size; row++) {
      values[row] = function.valueAt(process[row], at[row]);
    }
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    state.proposeEveryState(rows, count, splits);
  }
}
