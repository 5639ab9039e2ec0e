package io.cutcheck.verify.interval;

/** The least and greatest of any range of a list of intervals, from a tree with eight branches. */
public final class MinMaxTree {
  private static final int BRANCH_BITS = 3;
  private static final int BRANCHES = 1 << BRANCH_BITS;

  private final long[] minima;
  private final long[] maxima;
  private final int size;

  /** The same for each block of entries. It is built when a long range is first asked for. */
  private MinMaxTree blocks;

  /** The two arrays may be one. They are not copied. */
  public MinMaxTree(long[] minima, long[] maxima, int size) {
    this.minima = minima;
    this.maxima = maxima;
    this.size = size;
  }

  /** Sets the node's interval to that of the entries from one place up to another, excluded. */
  public void bound(int from, int to, IntervalNode node) {
    node.min = Long.MAX_VALUE;
    node.max = Long.MIN_VALUE;
    widen(from, to, node);
  }

  private void widen(int from, int to, IntervalNode node) {
    if (to - from <= 2 * BRANCHES) {
      scan(from, to, node);
    } else {
      int firstBlock = from + BRANCHES - 1 >> BRANCH_BITS;
      int endBlock = to + (to == size ? BRANCHES - 1 : 0) >> BRANCH_BITS;
      scan(from, firstBlock << BRANCH_BITS, node);
      scan(endBlock << BRANCH_BITS, to, node);
      blocks().widen(firstBlock, endBlock, node);
    }
  }

  private void scan(int from, int to, IntervalNode node) {
    long min = node.min;
    long max = node.max;
    for (int i = from; i < to; i++) {
      min = Math.min(min, minima[i]);
      max = Math.max(max, maxima[i]);
    }
    node.min = min;
    node.max = max;
  }

  /** The first place from this one on whose entry reaches the value; or the size. */
  int nextReaching(int from, long value) {
    int place = from;
    while (place < size && maxima[place] < value) {
      place++;
      if (place % BRANCHES == 0) {
        place = blocks().nextReaching(place >> BRANCH_BITS, value) << BRANCH_BITS;
      }
    }
    return Math.min(place, size);
  }

  private MinMaxTree blocks() {
    if (blocks == null) {
      int count = size + BRANCHES - 1 >> BRANCH_BITS;
      long[] least = new long[count];
      long[] greatest = new long[count];
      for (int i = 0; i < size; i++) {
        int block = i >> BRANCH_BITS;
        boolean opens = i % BRANCHES == 0;
        least[block] = opens ? minima[i] : Math.min(least[block], minima[i]);
        greatest[block] = opens ? maxima[i] : Math.max(greatest[block], maxima[i]);
      }
      blocks = new MinMaxTree(least, greatest, count);
    }
    return blocks;
  }
}
