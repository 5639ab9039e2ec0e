package io.cutcheck.detect.join.column;

/** A least and a greatest value. It is mutable, since a join computes millions of them. */
public class ValueInterval {
  private long min;
  private long max;

  public final long min() {
    return min;
  }

  public final long max() {
    return max;
  }

  public final boolean isPoint() {
    return min == max;
  }

  /** For a condition: whether it is false throughout. */
  public final boolean isFalse() {
    return max == 0;
  }

  /** For a condition: whether it is true throughout. */
  public final boolean isTrue() {
    return min == 1;
  }

  public final void set(long least, long greatest) {
    min = least;
    max = greatest;
  }

  public final void set(long value) {
    set(value, value);
  }

  /** Sets a condition that is true throughout, or true somewhere for all that is known. */
  public final void setTruth(boolean surely, boolean possibly) {
    set(surely ? 1 : 0, possibly ? 1 : 0);
  }

  public final void include(long least, long greatest) {
    set(Math.min(min, least), Math.max(max, greatest));
  }

  /** The sum, or the nearest value that fits. No true value is larger, so a bound stays one. */
  public static long saturatedSum(long left, long right) {
    long sum = left + right;
    return ((left ^ sum) & (right ^ sum)) >= 0 ? sum : left < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  public static long saturatedDifference(long left, long right) {
    long difference = left - right;
    return ((left ^ right) & (left ^ difference)) >= 0
        ? difference
        : left < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  public static long saturatedProduct(long left, long right) {
    long high = Math.multiplyHigh(left, right);
    long product = left * right;
    return high == product >> 63 ? product : high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
