package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.StepColumn;
import java.util.function.IntFunction;

/** Reads a {@link StepColumn} over a range of states. */
public final class ColumnNode extends ScalarNode {
  private final StateRange state;
  private final IntFunction<StepColumn> columns;
  private int process = -1;
  private StepColumn column;
  private int firstStep;
  private int lastStep;

  public ColumnNode(StateRange state, IntFunction<StepColumn> columns) {
    this.state = state;
    this.columns = columns;
  }

  @Override
  public void evaluate() {
    state.load();
    if (state.process() != process) {
      process = state.process();
      column = columns.apply(process);
    }
    firstStep = column.firstStepAt(state.from());
    if (state.to() < column.steps().end(firstStep)) {
      set(column.steps().value(firstStep));
    } else {
      lastStep = column.lastStepAt(state.to());
      column.bound(firstStep, lastStep, this);
    }
  }

  @Override
  protected void propose(SplitCandidates candidates) {
    int middle = (firstStep + lastStep + 1) >>> 1;
    state.proposeSplit(column.steps().start(middle), lastStep - firstStep, candidates);
  }
}
