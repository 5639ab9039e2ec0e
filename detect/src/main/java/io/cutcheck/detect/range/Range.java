package io.cutcheck.detect.range;

import io.cutcheck.query.Relation;

/** The integers from one to another, both included. What would overflow becomes {@link #ALL}. */
public record Range(long least, long greatest) {
  public static final Range ALL = new Range(Long.MIN_VALUE, Long.MAX_VALUE);

  // Most ranges are of conditions, or of changes that are none, so these are made only once.
  private static final Range ZERO = new Range(0, 0);
  private static final Range ONE = new Range(1, 1);
  private static final Range ZERO_OR_ONE = new Range(0, 1);

  public static Range of(long value) {
    return between(value, value);
  }

  private static Range between(long least, long greatest) {
    if ((least | greatest) >>> 1 == 0) {
      return greatest == 0 ? ZERO : least == 0 ? ZERO_OR_ONE : ONE;
    }
    return new Range(least, greatest);
  }

  public static boolean sumOverflows(long a, long b) {
    long sum = a + b;
    return ((a ^ sum) & (b ^ sum)) < 0;
  }

  public static boolean productOverflows(long a, long b) {
    return Math.multiplyHigh(a, b) != (a * b) >> 63;
  }

  public boolean isSingle() {
    return least == greatest;
  }

  public boolean isZero() {
    return least == 0 && greatest == 0;
  }

  /** Whether the difference of any two values fits 64 bits. */
  public boolean isNarrow() {
    return greatest - least >= 0;
  }

  /** How far from 0 a value can be, as a number that can be added to others without wrapping. */
  public double magnitude() {
    return Math.max(-(double) least, greatest);
  }

  public Range times(long factor) {
    if (factor == 1 || isZero()) {
      return this;
    }
    if (productOverflows(least, factor) || productOverflows(greatest, factor)) {
      return ALL;
    }
    long one = least * factor;
    long other = greatest * factor;
    return between(Math.min(one, other), Math.max(one, other));
  }

  public Range times(Range other) {
    return other.isSingle() ? times(other.least) : times(other.least).join(times(other.greatest));
  }

  public Range plus(Range other) {
    if (isZero() || other.isZero()) {
      return isZero() ? other : this;
    }
    return sumOverflows(least, other.least) || sumOverflows(greatest, other.greatest)
        ? ALL
        : between(least + other.least, greatest + other.greatest);
  }

  public Range minus(Range other) {
    return isSingle() && other.isSingle() && (least | other.least) >= 0
        ? of(least - other.least)
        : plus(other.times(-1));
  }

  /** The divisor is positive. Rounds down. */
  public Range dividedBy(long divisor) {
    return new Range(Math.floorDiv(least, divisor), Math.floorDiv(greatest, divisor));
  }

  public Range min(Range other) {
    return between(Math.min(least, other.least), Math.min(greatest, other.greatest));
  }

  public Range max(Range other) {
    return between(Math.max(least, other.least), Math.max(greatest, other.greatest));
  }

  /** The range of a comparison's truth, as 0 or 1. */
  public Range compared(Relation relation, Range other) {
    return between(always(relation, other) ? 1 : 0, always(relation.opposite(), other) ? 0 : 1);
  }

  /** The values in both, of which there must be one. */
  public Range meet(Range other) {
    return covers(other)
        ? other
        : between(Math.max(least, other.least), Math.min(greatest, other.greatest));
  }

  public Range join(Range other) {
    return covers(other)
        ? this
        : between(Math.min(least, other.least), Math.max(greatest, other.greatest));
  }

  private boolean covers(Range other) {
    return least <= other.least && other.greatest <= greatest;
  }

  /** Whether every value in this range is so related to every value in the other. */
  public boolean always(Relation relation, Range other) {
    return switch (relation) {
      case LESS -> greatest < other.least;
      case AT_MOST -> greatest <= other.least;
      case GREATER -> least > other.greatest;
      case AT_LEAST -> least >= other.greatest;
      case EQUAL -> least >= other.greatest && greatest <= other.least;
      case NOT_EQUAL -> greatest < other.least || least > other.greatest;
    };
  }
}
