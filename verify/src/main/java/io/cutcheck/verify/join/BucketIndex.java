package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.Evaluator;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Numbers the distinct tuples of some exact values from 0, in order of arrival. It is a hash table
 * with chaining. The first try for a whole batch is made in loops without branches, so that their
 * cache misses overlap.
 */
final class BucketIndex {
  static final int ABSENT = -1;

  /** Tuples that differ only in so many low bits of their last value lie side by side. */
  private static final int NEARNESS_BITS = 8;

  private final int stride;
  private final int[] hashes;
  private final long[] differences;
  private int size;

  /** By hash, the newest bucket plus one. */
  private int[] heads = new int[16];

  /** By bucket plus one: its hash with the next older bucket plus one, and then its tuple. */
  private long[] entries;

  BucketIndex(int width, int batchRows) {
    this.stride = width + 1;
    this.entries = new long[(heads.length + 1) * stride];
    this.hashes = new int[batchRows];
    this.differences = new long[batchRows];
  }

  int size() {
    return size;
  }

  /** Gives each row's bucket. A new tuple gets a new one, or without {@code adding} none. */
  void find(Evaluator[] keys, int count, boolean adding, int[] found) {
    Arrays.fill(hashes, 0, count, 0);
    Arrays.fill(differences, 0, count, 0);
    for (Evaluator key : keys) {
      hash(key.low, count);
    }
    for (int row = 0; row < count; row++) {
      found[row] = heads[hashes[row] & heads.length - 1] - 1;
    }
    for (int key = 0; key < keys.length; key++) {
      compare(keys[key].low, stride + 1 + key, found, count);
    }
    for (int row = 0; row < count; row++) {
      if (differences[row] != 0 || adding && found[row] == ABSENT) {
        int bucket = search(keys, row);
        found[row] = bucket == ABSENT && adding ? add(keys, row) : bucket;
      }
    }
  }

  private void hash(long[] values, int count) {
    for (int row = 0; row < count; row++) {
      long far = values[row] >> NEARNESS_BITS;
      hashes[row] = (int) (HashCommon.mix(HashCommon.mix(hashes[row]) + far) + values[row]);
    }
  }

  private void compare(long[] values, int offset, int[] buckets, int count) {
    for (int row = 0; row < count; row++) {
      differences[row] |= entries[buckets[row] * stride + offset] ^ values[row];
    }
  }

  private int search(Evaluator[] keys, int row) {
    int entry = heads[hashes[row] & heads.length - 1];
    for (int key = 0; entry != 0 && key < keys.length; key++) {
      if (entries[entry * stride + 1 + key] != keys[key].low[row]) {
        entry = (int) entries[entry * stride];
        key = -1;
      }
    }
    return entry - 1;
  }

  private int add(Evaluator[] keys, int row) {
    if (size == heads.length / 2) {
      heads = new int[8 * size];
      entries = Arrays.copyOf(entries, Math.multiplyExact(4 * size + 1, stride));
      for (int entry = 1; entry <= size; entry++) {
        link(entry, (int) (entries[entry * stride] >> 32));
      }
    }
    link(++size, hashes[row]);
    for (int key = 0; key < keys.length; key++) {
      entries[size * stride + 1 + key] = keys[key].low[row];
    }
    return size - 1;
  }

  private void link(int entry, int hash) {
    int slot = hash & heads.length - 1;
    entries[entry * stride] = (long) hash << 32 | heads[slot];
    heads[slot] = entry;
  }
}
