package io.cutcheck.trace;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Sorts events by their timestamps. Each becomes one word, with as many of the timestamp's leading
 * bits as fit above its number. Only events that tie in those are compared exactly.
 */
final class TimestampSort {
  private static final int FRACTION_BITS = bitsOf(Timestamps.ONE);

  private TimestampSort() {}

  /** The events that have a timestamp, in its order and then in their own. */
  static int[] timedEvents(Timestamps times, int events) {
    int eventBits = bitsOf(events);
    int spareBits = Long.SIZE - 1 - eventBits - bitsOf(times.greatest() - times.least());
    long[] words = new long[events];
    int count = 0;
    for (int event = 0; event < events; event++) {
      if (times.has(event)) {
        words[count++] = leadingBits(times, event, spareBits) << eventBits | event;
      }
    }
    Arrays.sort(words, 0, count);
    int[] sorted = new int[count];
    for (int start = 0, end; start < count; start = end) {
      for (end = start; end < count && (words[end] ^ words[start]) >>> eventBits == 0; end++) {
        sorted[end] = (int) (words[end] & (1L << eventBits) - 1);
      }
      if (end - start > 1) {
        // Given a range, the library would copy all that is before it too.
        int[] tied = Arrays.copyOfRange(sorted, start, end);
        IntArrays.mergeSort(tied, times::compare);
        System.arraycopy(tied, 0, sorted, start, tied.length);
      }
    }
    return sorted;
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
