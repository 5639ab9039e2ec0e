package io.cutcheck.verify.run;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Finds a map's key by its code or its integer: in a table if those lie close, else by hashing. */
final class KeyNumbers {
  private static final int MOST_SLOTS_A_KEY = 8;

  private final long least;

  /** By value less the least, a key plus one. Null if they are hashed. */
  private final int[] table;

  private final Long2IntOpenHashMap hashed;

  KeyNumbers(int keys, IntPredicate hasValue, IntToLongFunction valueOf) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int key = 0; key < keys; key++) {
      long value = valueOf.applyAsLong(key);
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    boolean areClose = Long.compareUnsigned(max - min, (long) MOST_SLOTS_A_KEY * keys) < 0;
    least = min;
    table = areClose ? new int[(int) (max - min) + 1] : null;
    hashed = areClose ? null : new Long2IntOpenHashMap(keys, 0.5f);
    for (int key = 0; key < keys; key++) {
      if (hasValue.test(key)) {
        put(valueOf.applyAsLong(key), key);
      }
    }
  }

  private void put(long value, int key) {
    IndexAudit.require(find(value) == MapChanges.ABSENT, "keys");
    if (table == null) {
      hashed.put(value, key + 1);
    } else {
      table[(int) (value - least)] = key + 1;
    }
  }

  int find(long value) {
    if (table == null) {
      return hashed.get(value) - 1;
    }
    return Long.compareUnsigned(value - least, table.length) < 0
        ? table[(int) (value - least)] - 1
        : MapChanges.ABSENT;
  }
}
