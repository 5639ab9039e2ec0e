package io.cutcheck.verify.column;

/** The least or greatest of any range of a list of values, from a tree with eight branches. */
public final class RangeExtremes {
  private static final int BRANCH_BITS = 3;
  private static final int BRANCHES = 1 << BRANCH_BITS;

  /** By level, the extreme of each whole block of the level below. Level 0 is the values. */
  private final long[][] minima;

  private final long[][] maxima;

  /** The values are not copied. */
  RangeExtremes(long[] values, int size) {
    int levels = 1 + (Integer.SIZE - Integer.numberOfLeadingZeros(size)) / BRANCH_BITS;
    minima = new long[levels][];
    maxima = new long[levels][];
    minima[0] = values;
    maxima[0] = values;
    for (int level = 1; level < levels; level++) {
      int blocks = size >> BRANCH_BITS * level;
      minima[level] = new long[blocks];
      maxima[level] = new long[blocks];
      for (int block = 0, from = 0; block < blocks; block++, from += BRANCHES) {
        minima[level][block] = ~greatest(minima[level - 1], -1, from, from + BRANCHES);
        maxima[level][block] = greatest(maxima[level - 1], 0, from, from + BRANCHES);
      }
    }
  }

  /** Of the values from one place up to a later one, excluded. */
  public long extreme(boolean isGreatest, int start, int end) {
    long[][] tree = isGreatest ? maxima : minima;
    long flip = isGreatest ? 0 : -1;
    long best = Long.MIN_VALUE;
    int level = 0;
    int from = start;
    int to = end;
    for (; to - from > 2 * BRANCHES; level++) {
      int firstBlock = from + BRANCHES - 1 >> BRANCH_BITS;
      int endBlock = to >> BRANCH_BITS;
      best = Math.max(best, greatest(tree[level], flip, from, firstBlock << BRANCH_BITS));
      best = Math.max(best, greatest(tree[level], flip, endBlock << BRANCH_BITS, to));
      from = firstBlock;
      to = endBlock;
    }
    return Math.max(best, greatest(tree[level], flip, from, to)) ^ flip;
  }

  /** Complementing the values, with a {@code flip} of -1, reverses their order. */
  private static long greatest(long[] values, long flip, int from, int to) {
    long best = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      best = Math.max(best, values[i] ^ flip);
    }
    return best;
  }
}
