package io.cutcheck.verify.batch;

import io.cutcheck.verify.column.StepIndex;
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

  ReadEvaluator(BlockContext context, Read read, Evaluator key) {
    super(context);
    this.state = new StateLocator(context, read.state());
    this.table = read.table();
    this.key = key;
    this.firstStep = new int[low.length];
    this.lastStep = new int[low.length];
  }

  @Override
  public void evaluate(RowBatch batch) {
    state.locate(batch);
    context.charge((long) STEPS_PER_ROW * batch.size);
    if (table.index != null) {
      readVariable(table.index, batch.size);
    } else {
      key.evaluate(batch);
      readEntries(batch.size);
    }
  }

  private void readVariable(StepIndex index, int count) {
    int[] processes = state.processes;
    for (int row = 0; row < count; row++) {
      int first = index.stepAt(processes[row], state.from[row]);
      read(
          row,
          processes[row],
          table.values[first],
          first,
          index.stepAt(processes[row], state.to[row]));
    }
  }

  private void readEntries(int count) {
    for (int row = 0, guess = 0; row < count; row++) {
      int series = table.series((int) key.low[row], state.processes[row], guess);
      if (series == StepTable.NO_SERIES) {
        read(row, series, 0, 0, 0);
      } else {
        int start = table.firstStep[series];
        int end = table.firstStep[series + 1];
        int first = table.stepAt(state.from[row], start, end);
        int last = table.stepAt(state.to[row], first + 1, end);
        read(row, series, first < start ? 0 : table.values[first], first, last);
        guess = series;
      }
      if (key.low[row] != key.high[row]) {
        lastStep[row] = firstStep[row];
        set(row, table.least, table.greatest, key.hints[row]);
      }
    }
  }

  private void read(int row, int series, long initial, int first, int last) {
    firstStep[row] = first;
    lastStep[row] = last;
    low[row] = initial;
    high[row] = initial;
    hints[row] = SplitHint.NONE;
    if (first != last) {
      widen(row, series, first, last);
    }
  }

  private void widen(int row, int series, int first, int last) {
    set(
        row,
        Math.min(low[row], table.extreme(false, series, first + 1, last)),
        Math.max(high[row], table.extreme(true, series, first + 1, last)),
        state.hint(row, table.states[(first + last + 1) >> 1], last - first, true));
  }
}
