package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.StepColumn;
import io.cutcheck.detect.join.column.Steps;

/** Reads a {@link StepColumn} over ranges of states. */
public final class ColumnNode extends Node {
  private final StateRange state;
  private final StepColumn column;
  private final Steps steps;

  public ColumnNode(StateRange state, StepColumn column) {
    super(state.isSingle() || column.isConstantInEachProcess());
    this.state = state;
    this.column = column;
    this.steps = column.steps();
  }

  @Override
  public void evaluate(Batch batch) {
    state.load(batch);
    if (column.isConstantInEachProcess()) {
      readProcesses(state.process, batch.size());
    } else if (isExact()) {
      readStates(state.process, state.from, batch.size());
    } else {
      readRanges(state.process, state.from, state.to, batch.size());
    }
  }

  private void readProcesses(int[] process, int size) {
    for (int row = 0; row < size; row++) {
      low[row] = steps.value(process[row]);
    }
  }

  private void readStates(int[] process, int[] at, int size) {
    for (int row = 0; row < size; row++) {
      low[row] = steps.value(column.stepAt(process[row], at[row]));
    }
  }

  private void readRanges(int[] process, int[] from, int[] to, int size) {
    for (int row = 0; row < size; row++) {
      int first = column.stepAt(process[row], from[row]);
      int last = column.stepAt(process[row], to[row]);
      if (!column.falls(process[row]) || first == last) {
        low[row] = steps.value(first);
        high[row] = steps.value(last);
      } else {
        steps.bound(first, last, low, high, row);
      }
    }
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int process = state.process[row];
      int first = column.stepAt(process, state.from[row]);
      int last = column.stepAt(process, state.to[row]);
      state.proposeSteps(row, steps, first, last, column.origin(process), splits);
    }
  }
}
