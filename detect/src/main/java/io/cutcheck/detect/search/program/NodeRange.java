package io.cutcheck.detect.search.program;

/** The values from {@code low} to {@code high}. What would overflow becomes {@link #ALL}. */
public record NodeRange(long low, long high) {
  public static final NodeRange ALL = new NodeRange(Long.MIN_VALUE, Long.MAX_VALUE);

  public static NodeRange of(long value) {
    return new NodeRange(value, value);
  }

  static boolean sumOverflows(long a, long b) {
    long sum = a + b;
    return ((a ^ sum) & (b ^ sum)) < 0;
  }

  static boolean productOverflows(long a, long b) {
    return Math.multiplyHigh(a, b) != (a * b) >> 63;
  }

  public boolean isSingle() {
    return low == high;
  }

  /** Whether the difference of any two values fits 64 bits. */
  boolean isNarrow() {
    return high - low >= 0;
  }

  public NodeRange plus(NodeRange other) {
    return sumOverflows(low, other.low) || sumOverflows(high, other.high)
        ? ALL
        : new NodeRange(low + other.low, high + other.high);
  }

  public NodeRange times(long factor) {
    if (productOverflows(low, factor) || productOverflows(high, factor)) {
      return ALL;
    }
    long one = low * factor;
    long other = high * factor;
    return new NodeRange(Math.min(one, other), Math.max(one, other));
  }

  public NodeRange times(NodeRange other) {
    return times(other.low).span(times(other.high));
  }

  public NodeRange minus(NodeRange other) {
    return plus(other.times(-1));
  }

  /** The values in both, of which there must be one. */
  public NodeRange meet(NodeRange other) {
    return new NodeRange(Math.max(low, other.low), Math.min(high, other.high));
  }

  public boolean isZero() {
    return low == 0 && high == 0;
  }

  public NodeRange span(NodeRange other) {
    return new NodeRange(Math.min(low, other.low), Math.max(high, other.high));
  }
}
