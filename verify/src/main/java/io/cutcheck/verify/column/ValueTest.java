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
    // The borrow of an unsigned subtraction says whether it is outside, and takes no branch.
    long width = greatest - least;
    long offset = value - least;
    long isOutside = (~width & offset | ~(width ^ offset) & width - offset) >>> 63;
    long isIn = only == null ? 1 - isOutside : only.contains(value) ? 1 : 0;
    return isNegated ? 1 - isIn : isIn;
  }
}
