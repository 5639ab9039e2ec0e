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
    AT_LEAST;

    @Override
    public long apply(long a, long b) {
      return switch (this) {
        case MIN -> Math.min(a, b);
        case MAX -> Math.max(a, b);
        case MULTIPLY -> Math.multiplyExact(a, b);
        case DIVIDE -> Math.floorDiv(a, b);
        case REMAINDER -> Math.floorMod(a, b);
        case AT_LEAST -> a >= b ? 1 : 0;
      };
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
