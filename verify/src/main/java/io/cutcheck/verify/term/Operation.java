package io.cutcheck.verify.term;

/** Exact arithmetic on two values. Operations are values themselves, so results can be shared. */
public sealed interface Operation {
  long apply(long a, long b);

  enum Basic implements Operation {
    MIN,
    MAX,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    AT_LEAST,
    EQUAL;

    @Override
    public long apply(long a, long b) {
      return switch (this) {
        case MIN -> Math.min(a, b);
        case MAX -> Math.max(a, b);
        case MULTIPLY -> Math.multiplyExact(a, b);
        case DIVIDE -> Math.floorDiv(a, b);
        case REMAINDER -> Math.floorMod(a, b);
        case AT_LEAST -> a >= b ? 1 : 0;
        case EQUAL -> a == b ? 1 : 0;
      };
    }

    /**
     * A bound on the result for operands in two ranges. A divisor is constant. Not for equality.
     */
    public long bound(boolean above, long aLow, long aHigh, long bLow, long bHigh) {
      // Only a remainder that wraps around has its extremes away from the corners.
      if (this == REMAINDER && Math.floorDiv(aLow, bLow) != Math.floorDiv(aHigh, bLow)) {
        return above ? bLow - 1 : 0;
      }
      Basic pick = above ? MAX : MIN;
      return pick.apply(
          pick.apply(apply(aLow, bLow), apply(aLow, bHigh)),
          pick.apply(apply(aHigh, bLow), apply(aHigh, bHigh)));
    }
  }

  /** Each value times its factor, added. */
  record Weighted(long first, long second) implements Operation {
    @Override
    public long apply(long a, long b) {
      return Math.addExact(Math.multiplyExact(first, a), Math.multiplyExact(second, b));
    }
  }
}
