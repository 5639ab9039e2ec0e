package io.cutcheck.detect.range;

/** Arithmetic that stops at the ends of 64 bits. No true value is larger, so a bound stays one. */
public final class Saturating {
  private Saturating() {}

  public static long sum(long left, long right) {
    long sum = left + right;
    return ((left ^ sum) & (right ^ sum)) >= 0 ? sum : left < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  public static long difference(long left, long right) {
    long difference = left - right;
    return ((left ^ right) & (left ^ difference)) >= 0
        ? difference
        : left < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  public static long product(long left, long right) {
    long high = Math.multiplyHigh(left, right);
    long product = left * right;
    return high == product >> 63 ? product : high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
