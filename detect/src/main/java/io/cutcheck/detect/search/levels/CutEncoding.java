package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.detect.search.walk.CutWalker;
import java.util.Arrays;

/**
 * How a cut of a frontier is kept: a <em>row</em> of words, none negative, that holds the lanes'
 * positions in as few bits as they need. Rows sort by the first lane, then the second, and so on.
 */
final class CutEncoding {
  private final int[] least;
  private final int[] wordsFromEnd;
  private final int[] shifts;
  private final long[] masks;
  private final int words;

  CutEncoding(SearchSpace space) {
    least = space.least();
    int[] greatest = space.greatest();
    wordsFromEnd = new int[least.length];
    shifts = new int[least.length];
    masks = new long[least.length];
    int word = 1;
    for (int lane = least.length - 1, used = 0; lane >= 0; lane--) {
      int bits = Integer.SIZE - Integer.numberOfLeadingZeros(greatest[lane] - least[lane]);
      if (used + bits >= Long.SIZE) {
        word++;
        used = 0;
      }
      wordsFromEnd[lane] = word;
      shifts[lane] = used;
      masks[lane] = (1L << bits) - 1;
      used += bits;
    }
    words = word;
  }

  int lanes() {
    return least.length;
  }

  int words() {
    return words;
  }

  int position(long[] row, int lane) {
    return least[lane] + (int) (row[words - wordsFromEnd[lane]] >>> shifts[lane] & masks[lane]);
  }

  /** Overwrites the row with the walker's cut, and returns it. */
  long[] write(CutWalker walker, long[] row) {
    Arrays.fill(row, 0);
    for (int lane = 0; lane < least.length; lane++) {
      long done = walker.position(lane) - least[lane];
      row[words - wordsFromEnd[lane]] |= done << shifts[lane];
    }
    return row;
  }

  void goTo(CutWalker walker, long[] row) {
    walker.jumpTo(lane -> position(row, lane));
  }

  /** Whether the other cut has every move that the one has. */
  boolean isWithin(long[] one, long[] other) {
    for (int lane = 0; lane < least.length; lane++) {
      if (position(one, lane) > position(other, lane)) {
        return false;
      }
    }
    return true;
  }
}
