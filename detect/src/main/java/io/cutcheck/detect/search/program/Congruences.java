package io.cutcheck.detect.search.program;

import io.cutcheck.detect.range.Range;

/**
 * Arithmetic on strides: a value with stride s varies only by multiples of s. Strides are never
 * negative. 0 is that of a fixed value, and 1, which says nothing, stands in for any that would
 * overflow.
 */
final class Congruences {
  private Congruences() {}

  static long gcd(long a, long b) {
    while (b > 1) {
      long rest = a % b;
      a = b;
      b = rest;
    }
    return b == 0 ? a : 1;
  }

  static long times(long stride, long factor) {
    return Range.productOverflows(stride, factor) || stride * factor == Long.MIN_VALUE
        ? 1
        : Math.abs(stride * factor);
  }

  static long between(long a, long b) {
    long distance = Math.max(a, b) - Math.min(a, b);
    return distance < 0 ? 1 : distance;
  }
}
