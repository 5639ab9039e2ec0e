package io.cutcheck.query.fit;

/** The least and the greatest value that something can have. Booleans are 0 and 1. */
record ValueBounds(long low, long high) {
  static final ValueBounds ANY = new ValueBounds(Long.MIN_VALUE, Long.MAX_VALUE);
  static final ValueBounds FALSE = of(0);
  static final ValueBounds TRUE = of(1);
  static final ValueBounds MAYBE = new ValueBounds(0, 1);

  static ValueBounds of(long value) {
    return new ValueBounds(value, value);
  }

  static ValueBounds of(boolean truth) {
    return truth ? TRUE : FALSE;
  }

  static ValueBounds truth(boolean always, boolean never) {
    return always ? TRUE : never ? FALSE : MAYBE;
  }

  boolean isExact() {
    return low == high;
  }

  ValueBounds union(ValueBounds other) {
    return new ValueBounds(Math.min(low, other.low), Math.max(high, other.high));
  }

  /** For booleans. */
  ValueBounds not() {
    return truth(high == 0, low == 1);
  }

  ValueBounds negatedIf(boolean negated) {
    return negated ? not() : this;
  }

  ValueBounds equalTo(ValueBounds other) {
    return truth(isExact() && equals(other), high < other.low || other.high < low);
  }

  ValueBounds lessThan(ValueBounds other) {
    return truth(high < other.low, low >= other.high);
  }
}
