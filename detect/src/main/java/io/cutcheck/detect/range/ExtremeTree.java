package io.cutcheck.detect.range;

import java.util.Arrays;

/** The least and greatest of some values over any range: a segment tree over short blocks. */
public final class ExtremeTree {
  private static final int BLOCK_BITS = 3;

  private final long[] values;
  private final int blocks;
  private final long[] least;
  private final long[] greatest;

  public ExtremeTree(long[] values, int size) {
    this.values = values;
    this.blocks = (size >> BLOCK_BITS) + 1;
    this.least = new long[2 * blocks];
    this.greatest = new long[2 * blocks];
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
    for (int index = 0; index < size; index++) {
      int leaf = blocks + (index >> BLOCK_BITS);
      least[leaf] = Math.min(least[leaf], values[index]);
      greatest[leaf] = Math.max(greatest[leaf], values[index]);
    }
    for (int node = blocks - 1; node > 0; node--) {
      least[node] = Math.min(least[2 * node], least[2 * node + 1]);
      greatest[node] = Math.max(greatest[2 * node], greatest[2 * node + 1]);
    }
  }

  /** The extremes of the values from the first to the last. */
  public Range range(int first, int last) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    int firstBlock = (first >> BLOCK_BITS) + 1;
    int lastBlock = last >> BLOCK_BITS;
    for (int index = Math.min(last, (firstBlock << BLOCK_BITS) - 1); index >= first; index--) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    for (int index = Math.max(first, lastBlock << BLOCK_BITS); index <= last; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    // Both ends of each level are taken whether or not their parents cover them, which is harmless.
    for (int left = blocks + firstBlock, right = blocks + lastBlock - 1;
        left <= right;
        left = (left + 1) >> 1, right = (right - 1) >> 1) {
      min = Math.min(min, Math.min(least[left], least[right]));
      max = Math.max(max, Math.max(greatest[left], greatest[right]));
    }
    return new Range(min, max);
  }
}
