package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.space.Space;
import io.cutcheck.detect.search.walk.Walker;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * How a cut of a frontier is kept: a <em>row</em> of words that holds the lanes' positions, each in
 * as few bits as it needs, and then one word for the cut's origin. A <em>block</em> is rows as
 * bytes.
 */
final class Layout {
  private final int[] least;
  private final int[] words;
  private final int[] shifts;
  private final long[] masks;
  private final int rowWords;

  Layout(Space space) {
    least = space.least();
    int[] greatest = space.greatest();
    words = new int[least.length];
    shifts = new int[least.length];
    masks = new long[least.length];
    int word = 0;
    for (int lane = 0, used = 0; lane < least.length; lane++) {
      int bits = Integer.SIZE - Integer.numberOfLeadingZeros(greatest[lane] - least[lane]);
      if (used + bits > Long.SIZE) {
        word++;
        used = 0;
      }
      words[lane] = word;
      shifts[lane] = used;
      masks[lane] = (1L << bits) - 1;
      used += bits;
    }
    rowWords = word + 2;
  }

  /** The row of the level before from which a cut was reached, and the lane that was stepped. */
  record Origin(int part, int row, int lane) {
    private static final int BITS = 24;

    long packed() {
      return ((long) part << BITS | row) << Character.SIZE | lane;
    }

    static Origin of(long packed) {
      long place = packed >>> Character.SIZE;
      return new Origin((int) (place >>> BITS), (int) place & (1 << BITS) - 1, (char) packed);
    }
  }

  int lanes() {
    return least.length;
  }

  int rowWords() {
    return rowWords;
  }

  int rowBytes() {
    return rowWords * Long.BYTES;
  }

  int position(long[] rows, int row, int lane) {
    return least[lane] + (int) (rows[row * rowWords + words[lane]] >>> shifts[lane] & masks[lane]);
  }

  Origin origin(long[] rows, int row) {
    return Origin.of(rows[(row + 1) * rowWords - 1]);
  }

  /** Overwrites a row of its own. */
  void write(Walker walker, Origin origin, long[] row) {
    Arrays.fill(row, 0);
    for (int lane = 0; lane < least.length; lane++) {
      row[words[lane]] |= (long) (walker.position(lane) - least[lane]) << shifts[lane];
    }
    row[rowWords - 1] = origin.packed();
  }

  boolean sameCut(long[] rows, int one, int other) {
    int from = one * rowWords;
    int otherFrom = other * rowWords;
    return Arrays.equals(
        rows, from, from + rowWords - 1, rows, otherFrom, otherFrom + rowWords - 1);
  }

  long hash(long[] rows, int row) {
    long hash = 0;
    for (int word = row * rowWords; word < (row + 1) * rowWords - 1; word++) {
      hash = (hash ^ rows[word]) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash * 0xBF58476D1CE4E5B9L;
  }

  static byte[] block(long[] rows, int length) {
    ByteBuffer block = ByteBuffer.allocate(length * Long.BYTES);
    block.asLongBuffer().put(rows, 0, length);
    return block.array();
  }

  static long[] rows(byte[] block) {
    long[] rows = new long[block.length / Long.BYTES];
    ByteBuffer.wrap(block).asLongBuffer().get(rows);
    return rows;
  }
}
