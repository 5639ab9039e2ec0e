package io.cutcheck.verify.batch;

import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula.Read;

/** Reads a variable or a map's entry: the least and greatest of its steps in a range of states. */
public final class ReadEvaluator extends Evaluator {
  private static final int STEPS_PER_ROW = 4;

  /** By row, the steps that start inside its range: after the first of these, up to the second. */
  public final int[] firstStep;

  public final int[] lastStep;

  private final StateLocator state;
  private final StepTable table;
  private final Evaluator key;

  /** By process, the step that was read last. The next one is most often near. */
  private final int[] cursors;

  private int series;

  ReadEvaluator(BlockContext context, Read read, Evaluator key) {
    super(context);
    this.state = new StateLocator(context, read.state());
    this.table = read.table();
    this.key = key;
    this.firstStep = new int[low.length];
    this.lastStep = new int[low.length];
    this.cursors = new int[context.run.processes()];
  }

  @Override
  public void evaluate(RowBatch batch) {
    key.evaluate(batch);
    state.locate(batch);
    context.charge((long) STEPS_PER_ROW * batch.size);
    for (int row = 0; row < batch.size; row++) {
      if (key.low[row] != key.high[row]) {
        lastStep[row] = firstStep[row];
        set(row, table.least, table.greatest, key.hints[row]);
        continue;
      }
      int found = table.series((int) key.low[row], state.processes[row], series);
      if (found == StepTable.NO_SERIES) {
        lastStep[row] = firstStep[row];
        set(row, 0, 0, SplitHint.NONE);
      } else {
        series = found;
        read(row);
      }
    }
  }

  private void read(int row) {
    int process = state.processes[row];
    int start = table.firstStep[series];
    int first = table.stepAt(series, state.from[row], cursors[process]);
    int last = first;
    if (first + 1 < table.firstStep[series + 1] && table.states[first + 1] <= state.to[row]) {
      last = table.stepAt(series, state.to[row], first + 1);
    }
    cursors[process] = last;
    firstStep[row] = first;
    lastStep[row] = last;
    long initial = first < start ? 0 : table.values[first];
    if (first == last) {
      set(row, initial, initial, SplitHint.NONE);
    } else {
      set(
          row,
          Math.min(initial, table.extreme(false, series, first + 1, last)),
          Math.max(initial, table.extreme(true, series, first + 1, last)),
          state.hint(row, table.states[(first + last + 1) >> 1], last - first, true));
    }
  }
}
