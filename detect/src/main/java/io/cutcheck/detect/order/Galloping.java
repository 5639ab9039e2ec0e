package io.cutcheck.detect.order;

/** A binary search that starts from a guess, and is quick if that is near. */
public final class Galloping {
  private Galloping() {}

  /** The first index of an ascending stretch whose value is above the bound, or else its end. */
  public static int firstAbove(int[] values, int bound, int from, int end, int guess) {
    int low = from;
    int high = end;
    int probe = Math.min(guess, high - 1);
    for (int stride = guess < from ? end : 1; low < high; stride = Math.min(stride, end) << 1) {
      probe = probe < low || probe >= high ? (low + high) >>> 1 : probe;
      if (values[probe] <= bound) {
        low = probe + 1;
        probe += stride;
      } else {
        high = probe;
        probe -= stride;
      }
    }
    return low;
  }
}
