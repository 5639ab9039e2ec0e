package io.cutcheck.trace;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Sorts events by their timestamps. Each becomes one word, with as many of the timestamp's leading
 * bits as fit above its number. Only events that tie in those are compared exactly.
 */
final class TimestampSort {
  private static final int FRACTION_BITS = bitsOf(Timestamps.ONE);

  private static final int DIGIT_BITS = 11;

  private TimestampSort() {}

  /** The events that have a timestamp, in its order and then in their own. */
  static int[] timedEvents(Timestamps times, int events) {
    int eventBits = bitsOf(events);
    int spareBits = Long.SIZE - 1 - eventBits - bitsOf(times.greatest() - times.least());
    if (times.allIntegers()) {
      spareBits = Math.min(0, spareBits);
    }
    boolean isExact = times.allIntegers() && times.allFixedPoint() && spareBits == 0;
    long[] words = new long[events];
    int count = 0;
    for (int event = 0; event < events; event++) {
      if (times.has(event)) {
        words[count++] = leadingBits(times, event, spareBits) << eventBits | event;
      }
    }
    words = byLeadingBits(words, count, eventBits);
    int[] sorted = new int[count];
    for (int start = 0, end; start < count; start = end) {
      for (end = start; end < count && (words[end] ^ words[start]) >>> eventBits == 0; end++) {
        sorted[end] = (int) (words[end] & (1L << eventBits) - 1);
      }
      if (end - start > 1 && !isExact) {
        // Given a range, the library would copy all that is before it too.
        int[] tied = Arrays.copyOfRange(sorted, start, end);
        IntArrays.mergeSort(tied, times::compare);
        System.arraycopy(tied, 0, sorted, start, tied.length);
      }
    }
    return sorted;
  }

  /** A stable radix sort of the first so many, by all but their low bits. */
  private static long[] byLeadingBits(long[] words, int count, int lowBits) {
    long used = 0;
    for (int at = 0; at < count; at++) {
      used |= words[at];
    }
    long[] sorted = words;
    long[] spare = new long[count];
    for (int shift = lowBits; shift < bitsOf(used); shift += DIGIT_BITS) {
      byDigit(sorted, count, shift, spare);
      long[] done = spare;
      spare = sorted;
      sorted = done;
    }
    return sorted;
  }

  private static void byDigit(long[] words, int count, int shift, long[] sorted) {
    int mask = (1 << DIGIT_BITS) - 1;
    int[] next = new int[mask + 2];
    for (int at = 0; at < count; at++) {
      next[((int) (words[at] >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      next[digit + 1] += next[digit];
    }
    for (int at = 0; at < count; at++) {
      sorted[next[(int) (words[at] >>> shift) & mask]++] = words[at];
    }
  }

  private static long leadingBits(Timestamps times, int event, int spareBits) {
    if (!times.allFixedPoint()) {
      return 0;
    }
    long whole = times.floorOf(event) - times.least();
    int places = Math.min(spareBits, FRACTION_BITS);
    return places <= 0
        ? whole >>> -places
        : whole << places | times.fractionOf(event) >>> FRACTION_BITS - places;
  }

  private static int bitsOf(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
