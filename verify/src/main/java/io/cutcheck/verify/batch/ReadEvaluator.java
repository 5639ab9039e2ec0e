package io.cutcheck.verify.batch;

import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.formula.JoinFormula.Read;
import java.util.Arrays;

/**
 * Reads a variable or a map's entry: the least and greatest of its steps in a range of states. Each
 * load that may miss the cache has a short loop of its own, so that the misses overlap.
 */
public final class ReadEvaluator extends Evaluator {
  private static final int STEPS_PER_ROW = 4;

  /** By row, the steps that start inside its range: after the first of these, up to the second. */
  public final int[] firstStep;

  public final int[] lastStep;

  private final StateLocator state;
  private final StepTable table;
  private final Evaluator key;
  private final int[] series;

  ReadEvaluator(BlockContext context, Read read, Evaluator key) {
    super(context);
    this.state = new StateLocator(context, read.state());
    this.table = read.table();
    this.key = key;
    this.firstStep = new int[low.length];
    this.lastStep = new int[low.length];
    this.series = new int[low.length];
  }

  @Override
  public void evaluate(RowBatch batch) {
    int count = batch.size;
    state.locate(batch);
    context.charge((long) STEPS_PER_ROW * count);
    if (table.index != null) {
      readVariable(count);
    } else {
      key.evaluate(batch);
      readEntries(count);
    }
    System.arraycopy(low, 0, high, 0, count);
    Arrays.fill(hints, 0, count, SplitHint.NONE);
    if (!Arrays.equals(firstStep, 0, count, lastStep, 0, count)) {
      widen(table.index != null ? state.processes : series, count);
    }
    if (table.index == null && !key.isExact(count)) {
      widenToAllKeys(count);
    }
  }

  private void readVariable(int count) {
    // If no process has a second step, a step has its process's number.
    boolean isSteady = table.steps() == table.processes.length;
    if (isSteady) {
      System.arraycopy(state.processes, 0, firstStep, 0, count);
    } else {
      table.index.stepsAt(state.processes, state.from, count, firstStep);
    }
    if (isSteady || Arrays.equals(state.from, 0, count, state.to, 0, count)) {
      System.arraycopy(firstStep, 0, lastStep, 0, count);
    } else {
      table.index.stepsAt(state.processes, state.to, count, lastStep);
    }
    long[] values = table.values;
    for (int row = 0; row < count; row++) {
      low[row] = values[firstStep[row]];
    }
  }

  private void readEntries(int count) {
    table.findSeries(key.low, state.processes, count, series);
    for (int row = 0; row < count; row++) {
      // No series has no steps.
      firstStep[row] = table.firstStep[Math.max(0, series[row])];
      lastStep[row] = table.firstStep[series[row] + 1];
    }
    int[] from = state.from;
    int[] to = state.to;
    for (int row = 0; row < count; row++) {
      int start = firstStep[row];
      int end = lastStep[row];
      int first = table.stepAt(from[row], start, end);
      firstStep[row] = first;
      lastStep[row] = table.stepAt(to[row], first + 1, end);
      low[row] = first < start ? 0 : table.values[first];
    }
  }

  private void widen(int[] ofRow, int count) {
    for (int row = 0; row < count; row++) {
      int first = firstStep[row];
      int last = lastStep[row];
      if (first != last) {
        set(
            row,
            Math.min(low[row], table.extreme(false, ofRow[row], first + 1, last)),
            Math.max(low[row], table.extreme(true, ofRow[row], first + 1, last)),
            state.hint(row, table.states[(first + last + 1) >> 1], last - first, true));
      }
    }
  }

  private void widenToAllKeys(int count) {
    for (int row = 0; row < count; row++) {
      if (key.low[row] != key.high[row]) {
        lastStep[row] = firstStep[row];
        set(row, table.least, table.greatest, key.hints[row]);
      }
    }
  }
}
