package io.cutcheck.verify.column;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Passes the values of a set, or else all others. The set is an interval, or some of its values.
 *
 * @param only those values, or null for all
 */
public record ValueTest(long least, long greatest, LongSet only, boolean isNegated)
    implements LongUnaryOperator {
  private static final int FEW_VALUES = 6;

  public static ValueTest between(long least, long greatest) {
    return new ValueTest(least, greatest, null, false);
  }

  public static ValueTest among(long[] values) {
    var range = LongStream.of(values).summaryStatistics();
    return new ValueTest(range.getMin(), range.getMax(), new LongOpenHashSet(values), false);
  }

  public ValueTest negated() {
    return new ValueTest(least, greatest, only, !isNegated);
  }

  /** 1 for a value that passes, and otherwise 0. */
  @Override
  public long applyAsLong(long value) {
    long isIn =
        only == null ? isWithin(value - least, greatest - least) : only.contains(value) ? 1 : 0;
    return isNegated ? 1 - isIn : isIn;
  }

  /** The same for a range of values. */
  public void apply(long[] values, int start, int end, long[] results) {
    long flip = isNegated ? 1 : 0;
    for (int at = start, stop = only == null ? end : start; at < stop; at++) {
      results[at] = isWithin(values[at] - least, greatest - least) ^ flip;
    }
    boolean isShort = only != null && only.size() <= FEW_VALUES;
    if (isShort) {
      applyList(only.toLongArray(), values, start, end, results);
    }
    for (int at = start; only != null && !isShort && at < end; at++) {
      results[at] = applyAsLong(values[at]);
    }
  }

  /** Unlike hashing, this has no branch to mispredict. */
  private void applyList(long[] listed, long[] values, int start, int end, long[] results) {
    for (int at = start; at < end; at++) {
      long differsFromAll = -1;
      for (int i = 0; i != listed.length; i++) {
        differsFromAll &= values[at] - listed[i] | listed[i] - values[at];
      }
      results[at] = (isNegated ? differsFromAll : ~differsFromAll) >>> 63;
    }
  }

  /** The borrow of an unsigned subtraction tells, and takes no branch. */
  private static long isWithin(long offset, long width) {
    return ~(~width & offset | ~(width ^ offset) & width - offset) >>> 63;
  }
}
