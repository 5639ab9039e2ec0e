package io.cutcheck.verify.batch;

/**
 * Many binary searches in one array. No branch depends on an entry, so few are mispredicted, and
 * the cache misses of different searches overlap.
 */
final class BatchSearch {
  private static final int NEAR = 4;

  /** By search: it looks after the first of these places, and up to the second. */
  final int[] low;

  final int[] high;

  /** Neither these nor the array's entries may be negative. */
  final int[] keys;

  BatchSearch(int capacity) {
    low = new int[capacity];
    high = new int[capacity];
    keys = new int[capacity];
  }

  /** Moves each {@link #low} to the last place whose entry is at most the key, if there is one. */
  void run(int[] ascending, int count) {
    for (int i = 0, place = -1; i < count; i++) {
      int left = NEAR;
      // Neighbouring searches often end side by side.
      if (place <= low[i]
          || place + NEAR > high[i]
          || ascending[place] > keys[i]
          || ascending[place + NEAR] <= keys[i]) {
        place = low[i];
        left = high[i] - place + 1;
      }
      for (; left > 1; left -= left >> 1) {
        place += left >> 1 & ~(keys[i] - ascending[place + (left >> 1)] >> 31);
      }
      low[i] = place;
    }
  }
}
