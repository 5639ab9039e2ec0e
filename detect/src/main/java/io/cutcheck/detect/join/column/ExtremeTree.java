package io.cutcheck.detect.join.column;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The least and greatest of a sequence of values over any range: a segment tree over short blocks.
 */
public final class ExtremeTree {
  private static final int BLOCK_BITS = 3;

  private final IntToLongFunction values;
  private final int blocks;
  private final long[] least;
  private final long[] greatest;

  public ExtremeTree(int size, IntToLongFunction values) {
    this.values = values;
    this.blocks = (size >> BLOCK_BITS) + 1;
    this.least = new long[2 * blocks];
    this.greatest = new long[2 * blocks];
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
    for (int index = 0; index < size; index++) {
      int leaf = blocks + (index >> BLOCK_BITS);
      least[leaf] = Math.min(least[leaf], values.applyAsLong(index));
      greatest[leaf] = Math.max(greatest[leaf], values.applyAsLong(index));
    }
    for (int node = blocks - 1; node > 0; node--) {
      least[node] = Math.min(least[2 * node], least[2 * node + 1]);
      greatest[node] = Math.max(greatest[2 * node], greatest[2 * node + 1]);
    }
  }

  /** Widens the interval to hold the values from the first to the last. */
  public void include(int first, int last, ValueInterval interval) {
    int firstBlock = (first >> BLOCK_BITS) + 1;
    int lastBlock = last >> BLOCK_BITS;
    for (int index = Math.min(last, (firstBlock << BLOCK_BITS) - 1); index >= first; index--) {
      interval.include(values.applyAsLong(index), values.applyAsLong(index));
    }
    for (int index = Math.max(first, lastBlock << BLOCK_BITS); index <= last; index++) {
      interval.include(values.applyAsLong(index), values.applyAsLong(index));
    }
    for (int low = blocks + firstBlock, high = blocks + lastBlock;
        low < high;
        low >>= 1, high >>= 1) {
      if ((low & 1) != 0) {
        interval.include(least[low], greatest[low]);
        low++;
      }
      if ((high & 1) != 0) {
        high--;
        interval.include(least[high], greatest[high]);
      }
    }
  }
}
