package io.cutcheck.detect.order;

/** Binary searches. Their halving has no branch on the values, which would be guessed wrongly. */
public final class Galloping {
  private Galloping() {}

  /** The first index of an ascending stretch whose value is above the bound, or else its end. */
  public static int firstAbove(int[] values, int bound, int from, int end) {
    int low = from;
    for (int length = end - from; length > 0; length >>= 1) {
      int isAbove = (int) ((long) bound - values[low + (length >> 1)] >> 63);
      low += length - (length >> 1) & ~isAbove;
    }
    return low;
  }

  /** The same from a guess, and quick if that is near. One outside the stretch is ignored. */
  public static int firstAbove(int[] values, int bound, int from, int end, int guess) {
    if (guess < from || guess >= end) {
      return firstAbove(values, bound, from, end);
    }
    int stride = 1;
    if (values[guess] <= bound) {
      int low = guess + 1;
      for (; stride <= end - low && values[low + stride - 1] <= bound; stride = widened(stride)) {
        low += stride;
      }
      return firstAbove(values, bound, low, low + Math.min(end - low, stride - 1));
    }
    int high = guess;
    for (; stride <= high - from && values[high - stride] > bound; stride = widened(stride)) {
      high -= stride;
    }
    return firstAbove(values, bound, high - Math.min(high - from, stride - 1), high);
  }

  private static int widened(int stride) {
    return Math.min(stride, 1 << 28) << 2;
  }
}
