package io.cutcheck.verify.batch;

import java.util.Arrays;

/**
 * One operator of a compiled formula. For each row of a batch, it gives an interval that has the
 * formula's value at every cut and binding of that case. A condition is thus surely false, surely
 * true, or 0 to 1. The results last until the next call.
 */
public abstract class Evaluator {
  public final long[] low;
  public final long[] high;

  /** A {@link SplitHint}. It is none where the interval is one value, or has overflowed. */
  public final long[] hints;

  protected final BlockContext context;

  protected Evaluator(BlockContext context) {
    context.countOperator();
    this.context = context;
    this.low = new long[context.sizes.batch()];
    this.high = new long[low.length];
    this.hints = new long[low.length];
  }

  /** The batch is left as it is. */
  public abstract void evaluate(RowBatch batch);

  /** Whether each of the first rows has a single value. */
  public final boolean isExact(int count) {
    return Arrays.equals(low, 0, count, high, 0, count);
  }

  protected final void set(int row, long least, long greatest, long hint) {
    low[row] = least;
    high[row] = greatest;
    hints[row] = least == greatest ? SplitHint.NONE : hint;
  }

  /** An evaluator that gives the same interval for all rows. */
  public static Evaluator between(BlockContext context, long least, long greatest) {
    Evaluator constant =
        new Evaluator(context) {
          @Override
          public void evaluate(RowBatch batch) {
            // The results are there already.
          }
        };
    Arrays.fill(constant.low, least);
    Arrays.fill(constant.high, greatest);
    return constant;
  }
}
