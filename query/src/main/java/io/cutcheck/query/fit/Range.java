package io.cutcheck.query.fit;

/** The least and the greatest value that something can have. Booleans are 0 and 1. */
record Range(long low, long high) {
  static final Range ANY = new Range(Long.MIN_VALUE, Long.MAX_VALUE);
  static final Range FALSE = of(0);
  static final Range TRUE = of(1);
  static final Range MAYBE = new Range(0, 1);

  static Range of(long value) {
    return new Range(value, value);
  }

  static Range truth(boolean always, boolean never) {
    return always ? TRUE : never ? FALSE : MAYBE;
  }

  boolean isExact() {
    return low == high;
  }

  Range union(Range other) {
    return new Range(Math.min(low, other.low), Math.max(high, other.high));
  }

  /** For booleans. */
  Range not() {
    return truth(high == 0, low == 1);
  }

  Range equalTo(Range other) {
    return truth(isExact() && equals(other), high < other.low || other.high < low);
  }

  Range lessThan(Range other) {
    return truth(high < other.low, low >= other.high);
  }
}
