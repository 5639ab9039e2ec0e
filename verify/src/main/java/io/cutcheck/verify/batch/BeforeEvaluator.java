package io.cutcheck.verify.batch;

import io.cutcheck.verify.formula.JoinFormula.Before;
import java.util.Arrays;

/**
 * {@code before(a, b)}. It can only turn false as a gets later, and only true as b does, so two
 * corners settle it for two ranges. For zones, their times must do.
 */
final class BeforeEvaluator extends Evaluator {
  private static final int STEPS_PER_ROW = 8;

  private final StateBounds earlier;
  private final StateBounds later;

  BeforeEvaluator(BlockContext context, Before before, EvaluatorCompiler compiler) {
    super(context);

    this.earlier = StateBounds.of(before.earlier(), context.events, compiler);
    this.later = StateBounds.of(before.later(), context.events, compiler);
  }

  @Override
  public void evaluate(RowBatch batch) {
    if (earlier.locate(batch) | later.locate(batch)) {
      earlier.date(batch);
      later.date(batch);
    } else if (Arrays.equals(
        earlier.process().low, 0, batch.size, later.process().low, 0, batch.size)) {
      compareNumbers(earlier.state(), later.state(), batch.size);
      return;
    }
    context.charge((long) STEPS_PER_ROW * batch.size);
    for (int row = 0; row < batch.size; row++) {
      if (earlier.isOnOneProcess(row) && later.isOnOneProcess(row)) {
        compareCorners(row);
      } else {
        compareTimes(row);
      }
    }
  }

  /** Along one process. */
  private void compareNumbers(Evaluator early, Evaluator late, int count) {
    context.charge(count);
    for (int row = 0; row < count; row++) {
      low[row] = early.high[row] - late.low[row] >>> 63;
      high[row] = early.low[row] - late.high[row] >>> 63;
      hints[row] = Math.max(early.hints[row], late.hints[row]) & low[row] - high[row];
    }
  }

  private void compareCorners(int row) {
    int process = earlier.process(row);
    int other = later.process(row);
    boolean areSingle = earlier.from(row) == earlier.to(row) && later.from(row) == later.to(row);
    boolean possibly = context.events.isBefore(process, earlier.from(row), other, later.to(row));
    boolean surely =
        possibly
            && (areSingle
                || context.events.isBefore(process, earlier.to(row), other, later.from(row)));
    long hint = Math.max(earlier.state().hints[row], later.state().hints[row]);
    set(row, surely ? 1 : 0, possibly ? 1 : 0, hint);
  }

  /** An event of a chain has its own position for both labels, so "surely" needs a gap. */
  private void compareTimes(int row) {
    boolean surely = false;
    boolean possibly = true;
    for (int chain = 0; chain < earlier.times().size(); chain++) {
      Evaluator early = earlier.times().get(chain);
      Evaluator late = later.times().get(chain);
      surely |= early.high[row] < late.low[row];
      possibly &= late.high[row] > early.low[row];
    }
    set(row, surely ? 1 : 0, possibly ? 1 : 0, SplitHint.NONE);
  }
}
