package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.Evaluator;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Numbers the distinct tuples of some exact values from 0, in order of arrival. */
final class BucketIndex {
  static final int ABSENT = -1;

  /**
   * By fingerprint, a bucket. A single value is its own fingerprint. A tuple whose fingerprint is
   * taken by another has the next free one.
   */
  private final Long2IntOpenHashMap buckets = new Long2IntOpenHashMap(16, 0.6f);

  private final LongArrayList tuples = new LongArrayList();

  BucketIndex() {
    buckets.defaultReturnValue(ABSENT);
  }

  int size() {
    return buckets.size();
  }

  /** Gives each row's bucket. A new tuple gets a new one, or without {@code adding} none. */
  void find(Evaluator[] keys, int count, boolean adding, int[] found) {
    for (int row = 0; row < count; row++) {
      found[row] = row > 0 && repeats(keys, row) ? found[row - 1] : find(keys, row, adding);
    }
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
    for (Evaluator key : keys) {
      fingerprint = HashCommon.mix(fingerprint) + key.low[row];
    }
    int bucket = buckets.get(fingerprint);
    while (bucket != ABSENT && keys.length > 1 && !matches(bucket, keys, row)) {
      bucket = buckets.get(++fingerprint);
    }
    if (bucket == ABSENT && adding) {
      bucket = buckets.size();
      buckets.put(fingerprint, bucket);
      for (int i = 0; keys.length > 1 && i < keys.length; i++) {
        tuples.add(keys[i].low[row]);
      }
    }
    return bucket;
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
