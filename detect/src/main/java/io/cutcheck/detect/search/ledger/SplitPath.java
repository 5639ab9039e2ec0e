package io.cutcheck.detect.search.ledger;

import java.util.Arrays;

/**
 * The way from the whole space down to one box, as a list of splits. A split is a move and a side:
 * the cuts without the move come first, then those with it.
 */
public final class SplitPath {
  public static final SplitPath ROOT = new SplitPath(new int[0]);

  private final int[] splits;

  /** Takes the array over. */
  public SplitPath(int[] splits) {
    this.splits = splits;
  }

  public static int split(int move, boolean with) {
    return move << 1 | (with ? 1 : 0);
  }

  public static int moveOf(int split) {
    return split >>> 1;
  }

  public static boolean isWith(int split) {
    return (split & 1) != 0;
  }

  public int depth() {
    return splits.length;
  }

  public int splitAt(int depth) {
    return splits[depth];
  }

  int[] splits() {
    return splits;
  }

  /** How much of the box at the floor comes before this one, if each split halves its box. */
  double offsetBelow(int floor) {
    double offset = 0;
    for (int depth = depth() - 1; depth >= floor; depth--) {
      offset = (offset + (isWith(splits[depth]) ? 1 : 0)) / 2;
    }
    return offset;
  }

  /** The box on the other side of the split at this depth. */
  SplitPath sibling(int depth) {
    int[] sibling = Arrays.copyOf(splits, depth + 1);
    sibling[depth] ^= 1;
    return new SplitPath(sibling);
  }

  /** Whether a depth-first search gets here from the other box without rising above the floor. */
  boolean follows(SplitPath other, int floor) {
    int fork = Arrays.mismatch(splits, other.splits);
    if (fork < 0 || fork == other.depth()) {
      return true;
    }
    return fork >= floor
        && fork < depth()
        && splits[fork] == split(moveOf(other.splits[fork]), true);
  }
}
