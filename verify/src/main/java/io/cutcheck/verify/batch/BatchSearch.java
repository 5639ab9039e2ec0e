package io.cutcheck.verify.batch;

/**
 * Many binary searches in one array, a round at a time. No loop has a branch that depends on the
 * data, so nothing is mispredicted, and the cache misses of different searches overlap.
 */
final class BatchSearch {
  /** By search: it looks after the first of these places, and up to the second. */
  final int[] low;

  final int[] high;

  /** Neither these nor the array's entries may be negative. */
  final int[] keys;

  private final int[] open;
  private final int[] probed;

  BatchSearch(int capacity) {
    low = new int[capacity];
    high = new int[capacity];
    keys = new int[capacity];
    open = new int[capacity];
    probed = new int[capacity];
  }

  /** Moves each {@link #low} to the last place whose entry is at most the key, if there is one. */
  void run(int[] ascending, int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      open[left] = i;
      left += low[i] - high[i] >>> 31;
    }
    while (left > 0) {
      probe(ascending, left);
      left = halve(left);
    }
  }

  private void probe(int[] ascending, int count) {
    for (int at = 0; at < count; at++) {
      int i = open[at];
      probed[at] = ascending[low[i] + high[i] + 1 >>> 1];
    }
  }

  private int halve(int count) {
    int left = 0;
    for (int at = 0; at < count; at++) {
      int i = open[at];
      int middle = low[i] + high[i] + 1 >>> 1;
      int isBeyond = keys[i] - probed[at] >> 31;
      int least = low[i] & isBeyond | middle & ~isBeyond;
      int greatest = middle - 1 & isBeyond | high[i] & ~isBeyond;
      low[i] = least;
      high[i] = greatest;
      open[left] = i;
      left += least - greatest >>> 31;
    }
    return left;
  }
}
