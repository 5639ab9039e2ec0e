package io.cutcheck.verify.interval;

import io.cutcheck.query.Relation;
import java.util.Arrays;

/** A comparison of one value with constants: it is in a range, and in a list if there is one. */
public final class ValueTest {
  public static final ValueTest ALWAYS = new ValueTest(Long.MIN_VALUE, Long.MAX_VALUE, null, false);

  private final long least;
  private final long greatest;
  private final long[] sorted;
  private final boolean negated;

  private ValueTest(long least, long greatest, long[] sorted, boolean negated) {
    this.least = least;
    this.greatest = greatest;
    this.sorted = sorted;
    this.negated = negated;
  }

  /** Whether a value stands in this relation to the constant. */
  public static ValueTest of(Relation relation, long constant) {
    return switch (relation) {
      case EQUAL -> new ValueTest(constant, constant, null, false);
      case AT_MOST -> new ValueTest(Long.MIN_VALUE, constant, null, false);
      case AT_LEAST -> new ValueTest(constant, Long.MAX_VALUE, null, false);
      case NOT_EQUAL -> of(Relation.EQUAL, constant).negated();
      case GREATER -> of(Relation.AT_MOST, constant).negated();
      case LESS -> of(Relation.AT_LEAST, constant).negated();
    };
  }

  public static ValueTest among(long... constants) {
    long[] sorted = constants.clone();
    Arrays.sort(sorted);
    return sorted.length == 0
        ? ALWAYS.negated()
        : new ValueTest(sorted[0], sorted[sorted.length - 1], sorted, false);
  }

  public ValueTest negated() {
    return new ValueTest(least, greatest, sorted, !negated);
  }

  /** 1 if the value passes, and 0 if not. */
  long outcome(long value) {
    boolean inside =
        value >= least
            && value <= greatest
            && (sorted == null || Arrays.binarySearch(sorted, value) >= 0);
    return inside != negated ? 1 : 0;
  }

  /** Whether all the values of the interval have the same outcome, as far as is quickly seen. */
  boolean isSettledBy(long min, long max) {
    return min == max
        || max < least
        || min > greatest
        || sorted == null && min >= least && max <= greatest;
  }
}
