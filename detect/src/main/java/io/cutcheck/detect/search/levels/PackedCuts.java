package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.ledger.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A sorted chunk of cuts, delta-encoded for storing and sending: their number, the last, and then
 * each as its difference from the one before. That is a byte or two for most, and a chunk can be
 * placed in a frontier without being unpacked.
 */
record PackedCuts(int words, byte[] bytes) {
  private static final int MOST_WORDS = 1 << 11;
  private static final int LEAST_ROWS = 64;
  private static final int DIGIT_BITS = 7;
  private static final int MOST_DIGITS = Math.ceilDiv(Long.SIZE, DIGIT_BITS);
  private static final int MORE = 1 << DIGIT_BITS;

  /** Packs the rows, without repeats. */
  static List<PackedCuts> pack(CutRows rows) {
    rows.sortAndDropRepeats();
    List<PackedCuts> chunks = new ArrayList<>();
    for (int from = 0, to; from < rows.size(); from = to) {
      to = end(rows, from);
      chunks.add(pack(rows, from, to));
    }
    return chunks;
  }

  /** All the chunks that are left in the buffer. */
  static List<PackedCuts> readAll(ByteBuffer in, int words) {
    List<PackedCuts> chunks = new ArrayList<>();
    while (in.hasRemaining()) {
      chunks.add(new PackedCuts(words, WireWriter.bytes(in)));
    }
    return chunks;
  }

  int rows() {
    return (int) number(ByteBuffer.wrap(bytes));
  }

  long[] last() {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    number(in);
    return addDifference(in, new long[words]);
  }

  long[] first() {
    return addDifference(atFirst(), new long[words]);
  }

  /** Whether it has as many rows as it says, and ends in the one that it says. */
  boolean isWhole() {
    long[] row = new long[words];
    int rows = 0;
    for (ByteBuffer in = atFirst(); in.hasRemaining(); rows++) {
      addDifference(in, row);
    }
    return rows > 0 && rows == rows() && Arrays.equals(row, last());
  }

  /** Lends each row in turn. */
  void forEach(Consumer<long[]> action) {
    long[] row = new long[words];
    for (ByteBuffer in = atFirst(); in.hasRemaining(); ) {
      action.accept(addDifference(in, row));
    }
  }

  /** At the widest gap in reach: a chunk that spans one is sent with every part in between. */
  private static int end(CutRows rows, int from) {
    int furthest = from + Math.max(LEAST_ROWS, MOST_WORDS / rows.words());
    if (furthest >= rows.size()) {
      return rows.size();
    }
    int end = furthest;
    for (int next = furthest, least = Integer.MAX_VALUE; next > from; next--) {
      int shared = rows.bitsShared(next - 1, next);
      if (shared < least) {
        least = shared;
        end = next;
      }
    }
    return end;
  }

  private static PackedCuts pack(CutRows rows, int from, int to) {
    ByteBuffer out = ByteBuffer.allocate((to - from + 2) * rows.words() * MOST_DIGITS);
    long[] row = new long[rows.words()];
    putNumber(out, to - from);
    putDifference(out, rows.read(to - 1, row), new long[row.length]);
    long[] before = new long[row.length];
    for (int index = from; index < to; index++) {
      putDifference(out, rows.read(index, row), before);
    }
    return new PackedCuts(row.length, Arrays.copyOf(out.array(), out.position()));
  }

  private ByteBuffer atFirst() {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    for (int skipped = 0; skipped <= words; skipped++) {
      number(in);
    }
    return in;
  }

  /** Makes {@code before} the row. The sign goes in the lowest bit, so that small stays short. */
  private static void putDifference(ByteBuffer out, long[] row, long[] before) {
    for (int word = 0; word < row.length; word++) {
      long difference = row[word] - before[word];
      putNumber(out, difference << 1 ^ difference >> Long.SIZE - 1);
      before[word] = row[word];
    }
  }

  private static long[] addDifference(ByteBuffer in, long[] row) {
    for (int word = 0; word < row.length; word++) {
      long number = number(in);
      row[word] += number >>> 1 ^ -(number & 1);
    }
    return row;
  }

  private static void putNumber(ByteBuffer out, long number) {
    long rest = number;
    for (; rest >>> DIGIT_BITS != 0; rest >>>= DIGIT_BITS) {
      out.put((byte) (rest | MORE));
    }
    out.put((byte) rest);
  }

  private static long number(ByteBuffer in) {
    long number = 0;
    for (int shift = 0, digit = MORE; (digit & MORE) != 0; shift += DIGIT_BITS) {
      digit = in.get();
      number |= (long) (digit & MORE - 1) << shift;
    }
    return number;
  }
}
