package io.cutcheck.verify.join;

import java.util.Arrays;
import java.util.LongSummaryStatistics;

/** Sorts a table's rows by counting, a digit at a time. No answer depends on the order. */
final class RowSort {
  private static final int DIGIT_BITS = 11;
  private static final int DIGITS = 3;

  private RowSort() {}

  /** The numbers of the keys, in the order of their leading bits. */
  static int[] ascending(long[] keys) {
    LongSummaryStatistics range = Arrays.stream(keys).summaryStatistics();
    long least = range.getMin();
    int bits = Long.SIZE - Long.numberOfLeadingZeros(range.getMax() - least);
    int dropped = Math.max(0, bits - (DIGITS * DIGIT_BITS - 1));
    long[] words = new long[keys.length];
    for (int row = 0; row < keys.length; row++) {
      words[row] = keys[row] - least >>> dropped << Integer.SIZE | row;
    }
    long[] spare = new long[keys.length];
    for (int done = 0; done < bits - dropped; done += DIGIT_BITS) {
      byDigit(words, Integer.SIZE + done, spare);
      long[] sorted = spare;
      spare = words;
      words = sorted;
    }
    int[] rows = new int[keys.length];
    for (int place = 0; place < rows.length; place++) {
      rows[place] = (int) words[place];
    }
    return rows;
  }

  private static void byDigit(long[] words, int shift, long[] sorted) {
    int[] ends = new int[1 << DIGIT_BITS];
    for (long word : words) {
      ends[(int) (word >>> shift) & ends.length - 1]++;
    }
    for (int digit = 1; digit < ends.length; digit++) {
      ends[digit] += ends[digit - 1];
    }
    for (int at = words.length - 1; at >= 0; at--) {
      sorted[--ends[(int) (words[at] >>> shift) & ends.length - 1]] = words[at];
    }
  }
}
