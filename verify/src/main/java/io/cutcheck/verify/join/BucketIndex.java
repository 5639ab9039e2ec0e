package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.Evaluator;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Numbers the distinct tuples of some exact values from 0, in order of arrival. */
final class BucketIndex {
  static final int ABSENT = -1;

  private static final int MAP_BITS = 12;
  private static final int NEARNESS_BITS = 6;
  private static final int MOST_DIRECT = 1 << 21;

  /**
   * By fingerprint, a bucket. A single value is its own fingerprint. A tuple whose fingerprint is
   * taken by another has the next free one. Tuples whose sums are near share a map, which then
   * stays in the cache while keys ascend.
   */
  private final Long2IntOpenHashMap[] maps = new Long2IntOpenHashMap[1 << MAP_BITS];

  private final LongArrayList tuples = new LongArrayList();

  /** For a single value that is small, as processes, keys and strings are: its bucket plus one. */
  private int[] direct = new int[0];

  private int size;

  int size() {
    return size;
  }

  /** Gives each row's bucket. A new tuple gets a new one, or without {@code adding} none. */
  void find(Evaluator[] keys, int count, boolean adding, int[] found) {
    for (int row = 0; row < count; row++) {
      long single = keys.length == 1 ? keys[0].low[row] : -1;
      if (single >= 0 && single < MOST_DIRECT) {
        found[row] = findDirectly((int) single, adding);
      } else {
        found[row] = row > 0 && repeats(keys, row) ? found[row - 1] : find(keys, row, adding);
      }
    }
  }

  private int findDirectly(int value, boolean adding) {
    if (adding) {
      direct = IntArrays.grow(direct, value + 1);
      direct[value] = direct[value] == 0 ? ++size : direct[value];
    }
    return value < direct.length ? direct[value] - 1 : ABSENT;
  }

  private static boolean repeats(Evaluator[] keys, int row) {
    for (Evaluator key : keys) {
      if (key.low[row] != key.low[row - 1]) {
        return false;
      }
    }
    return true;
  }

  private int find(Evaluator[] keys, int row, boolean adding) {
    long fingerprint = 0;
    long sum = 0;
    for (Evaluator key : keys) {
      fingerprint = HashCommon.mix(fingerprint) + key.low[row];
      sum += key.low[row];
    }
    Long2IntOpenHashMap buckets = map((int) (sum >> NEARNESS_BITS) & maps.length - 1);
    int bucket = buckets.get(fingerprint);
    while (bucket != ABSENT && keys.length > 1 && !matches(bucket, keys, row)) {
      bucket = buckets.get(++fingerprint);
    }
    if (bucket == ABSENT && adding) {
      bucket = size++;
      buckets.put(fingerprint, bucket);
      for (int i = 0; keys.length > 1 && i < keys.length; i++) {
        tuples.add(keys[i].low[row]);
      }
    }
    return bucket;
  }

  private Long2IntOpenHashMap map(int index) {
    if (maps[index] == null) {
      maps[index] = new Long2IntOpenHashMap(8, 0.6f);
      maps[index].defaultReturnValue(ABSENT);
    }
    return maps[index];
  }

  private boolean matches(int bucket, Evaluator[] keys, int row) {
    for (int i = 0; i < keys.length; i++) {
      if (tuples.getLong(bucket * keys.length + i) != keys[i].low[row]) {
        return false;
      }
    }
    return true;
  }
}
