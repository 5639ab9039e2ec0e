package io.cutcheck.query.fit;

/** The least and the greatest value that something can have. Booleans are 0 and 1. */
record ValueInterval(long low, long high) {
  static final ValueInterval ANY = new ValueInterval(Long.MIN_VALUE, Long.MAX_VALUE);
  static final ValueInterval FALSE = of(0);
  static final ValueInterval TRUE = of(1);
  static final ValueInterval MAYBE = new ValueInterval(0, 1);

  static ValueInterval of(long value) {
    return new ValueInterval(value, value);
  }

  static ValueInterval of(boolean truth) {
    return truth ? TRUE : FALSE;
  }

  static ValueInterval truth(boolean always, boolean never) {
    return always ? TRUE : never ? FALSE : MAYBE;
  }

  boolean isExact() {
    return low == high;
  }

  ValueInterval union(ValueInterval other) {
    return new ValueInterval(Math.min(low, other.low), Math.max(high, other.high));
  }

  /** For booleans. */
  ValueInterval not() {
    return truth(high == 0, low == 1);
  }

  ValueInterval negatedIf(boolean negated) {
    return negated ? not() : this;
  }

  ValueInterval equalTo(ValueInterval other) {
    return truth(isExact() && equals(other), high < other.low || other.high < low);
  }

  ValueInterval lessThan(ValueInterval other) {
    return truth(high < other.low, low >= other.high);
  }
}
