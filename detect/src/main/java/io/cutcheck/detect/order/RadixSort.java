package io.cutcheck.detect.order;

/** A stable sort in linear time. It is also far less work for the JIT than the JDK's quicksort. */
public final class RadixSort {
  private static final int BITS = 8;
  private static final int MASK = (1 << BITS) - 1;

  private RadixSort() {}

  /** The pairs' low halves, in the order of their high ones: those are from 0 to the greatest. */
  public static int[] lowHalvesByHigh(long[] pairs, int greatest) {
    long[] sorted = pairs;
    for (int shift = 0; (long) greatest >> shift > 0; shift += BITS) {
      sorted = byDigit(sorted, Integer.SIZE + shift);
    }
    int[] lows = new int[sorted.length];
    for (int place = 0; place < lows.length; place++) {
      lows[place] = (int) sorted[place];
    }
    return lows;
  }

  private static long[] byDigit(long[] pairs, int shift) {
    int[] next = firstPlaces(pairs, shift);
    long[] sorted = new long[pairs.length];
    for (long pair : pairs) {
      sorted[next[(int) (pair >>> shift) & MASK]++] = pair;
    }
    return sorted;
  }

  private static int[] firstPlaces(long[] pairs, int shift) {
    int[] first = new int[MASK + 2];
    for (long pair : pairs) {
      first[((int) (pair >>> shift) & MASK) + 1]++;
    }
    for (int digit = 0; digit < MASK; digit++) {
      first[digit + 1] += first[digit];
    }
    return first;
  }
}
