package io.cutcheck.verify.batch;

import io.cutcheck.verify.column.RangeExtremes;
import io.cutcheck.verify.column.StepIndex;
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
  private final boolean isVariable;
  private final Evaluator key;
  private final int[] changing;

  ReadEvaluator(BlockContext context, Read read, Evaluator key) {
    super(context);
    this.state = context.locator(read.state());
    this.table = read.table();
    this.isVariable = table.isVariable();
    this.key = key;
    this.firstStep = new int[low.length];
    this.lastStep = new int[low.length];
    this.changing = new int[low.length];
  }

  @Override
  public void evaluate(RowBatch batch) {
    int count = batch.size;
    key.evaluate(batch);
    state.locate(batch);
    context.charge((long) STEPS_PER_ROW * count);
    if (isVariable) {
      readVariable(count);
    } else {
      readEntries(count);
    }

    System.arraycopy(low, 0, high, 0, count);
    Arrays.fill(hints, 0, count, SplitHint.NONE);
    if (!Arrays.equals(firstStep, 0, count, lastStep, 0, count)) {
      widen(count);
    }
    if (!isVariable && !key.isExact(count)) {
      widenToAllKeys(count);
    }
  }

  private void readVariable(int count) {
    // If no process has a second step, a step has its process's number.
    if (table.steps() == table.processes.length) {
      System.arraycopy(state.processes, 0, firstStep, 0, count);
      System.arraycopy(state.processes, 0, lastStep, 0, count);
    } else {
      lookUp(table.index(context.run).orElseThrow(), count);
    }

    long[] values = table.values;
    for (int row = 0; row < count; row++) {
      low[row] = values[firstStep[row]];
    }
  }

  private void lookUp(StepIndex index, int count) {
    index.stepsAt(key.low, state.processes, state.from, count, firstStep);
    if (Arrays.equals(state.from, 0, count, state.to, 0, count)) {
      System.arraycopy(firstStep, 0, lastStep, 0, count);
    } else {
      index.stepsAt(key.low, state.processes, state.to, count, lastStep);
    }
  }

  /** A step of an earlier key or process leaves the value 0. */
  private void readEntries(int count) {
    table.index(context.run).ifPresentOrElse(it -> lookUp(it, count), () -> search(count));
    for (int row = 0; row < count; row++) {
      int step = Math.max(0, firstStep[row]);
      int isForeign =
          firstStep[row] - table.firstOfKey[Math.max(0, (int) key.low[row])]
              | table.states[step] - table.origins[state.processes[row]];
      low[row] = table.values[step] & ~(isForeign >> 31);
    }
  }

  private void search(int count) {
    BatchSearch search = context.search;
    for (int row = 0; row < count; row++) {
      // An absent key has no steps.
      search.low[row] = table.firstOfKey[Math.max(0, (int) key.low[row])] - 1;
      search.high[row] = lastStep[row] = table.firstOfKey[(int) key.low[row] + 1] - 1;
      search.keys[row] = table.origins[state.processes[row]] + state.from[row];
    }
    search.run(table.states, count);
    System.arraycopy(search.low, 0, firstStep, 0, count);
    if (!Arrays.equals(state.from, 0, count, state.to, 0, count)) {
      findLastSteps(search, count);
    }
    System.arraycopy(search.low, 0, lastStep, 0, count);
  }

  /** A range has at most a step for each state, and most often none. */
  private void findLastSteps(BatchSearch search, int count) {
    for (int row = 0; row < count; row++) {
      int step = firstStep[row];
      int end = table.origins[state.processes[row]] + state.to[row];
      search.keys[row] = end;
      search.high[row] = Math.min(lastStep[row], step + 1 + end - table.states[step + 1]);
    }
    search.run(table.states, count);
  }

  /** The next step and the last have the extremes, unless more lie between and some fall. */
  private void widen(int size) {
    int count = 0;
    for (int row = 0; row < size; row++) {
      changing[count] = row;
      count += firstStep[row] - lastStep[row] >>> 31;
    }
    int longer = 0;
    for (int i = 0; i < count; i++) {
      int row = changing[i];
      int first = firstStep[row];
      int last = lastStep[row];
      int process = state.processes[row];
      // A key that is gone for good is unlike all that it was before.
      boolean isGone =
          !isVariable && table.values[last] == 0 && state.to[row] == context.run.length(process);
      int middle = table.states[isGone ? last : first + last + 1 >> 1] - table.origins[process];
      include(row, table.values[first + 1], table.values[last]);
      hints[row] = state.hint(row, middle, last - first, true);
      changing[longer] = row;
      longer += first + 2 - last >>> 31;
    }
    // Where there are only two values, neighbouring steps have both.
    if (longer > 0 && table.greatest - table.least != 1) {
      widenLongRanges(longer);
    }
  }

  private void widenLongRanges(int count) {

    for (int i = 0; i < count; i++) {
      int row = changing[i];
      if (table.falls(firstStep[row] + 1, lastStep[row])) {
        RangeExtremes extremes = table.extremes();
        include(
            row,
            extremes.extreme(false, firstStep[row] + 2, lastStep[row]),
            extremes.extreme(true, firstStep[row] + 2, lastStep[row]));
      }
    }
  }

  private void include(int row, long one, long other) {
    low[row] = Math.min(low[row], Math.min(one, other));
    high[row] = Math.max(high[row], Math.max(one, other));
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
