package io.cutcheck.trace;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * A map from longs to numbers, with an array part and a hash part as in Lua's tables. Ids in logs
 * are mostly counters, which the array keeps side by side where a hash would scatter them.
 */
public final class HybridTable {
  public static final int ABSENT = -1;

  private static final int SLOTS_AN_ENTRY = 8;
  private static final int FEWEST_FOR_AN_ARRAY = 64;

  /** By key, its number plus one. */
  private int[] array = {};

  private Long2IntOpenHashMap others = new Long2IntOpenHashMap(2);
  private int size;

  public int get(long key) {
    return (key >= 0 && key < array.length ? array[(int) key] : others.get(key)) - 1;
  }

  /** Returns the key's number, which is the given one if the key is new. None may be negative. */
  public int intern(long key, int number) {
    int known = get(key);
    if (known != ABSENT) {
      return known;
    }
    store(key, number + 1);
    if (++size >= FEWEST_FOR_AN_ARRAY && (size & size - 1) == 0) {
      growArray();
    }
    return number;
  }

  private void store(long key, int entry) {
    if (key >= 0 && key < array.length) {
      array[(int) key] = entry;
    } else {
      others.put(key, entry);
    }
  }

  private void growArray() {
    int length = (int) Math.min((long) SLOTS_AN_ENTRY * size, 1 << 30);
    long fitting = others.keySet().longStream().filter(key -> key >= 0 && key < length).count();
    if (fitting > size / SLOTS_AN_ENTRY) {
      Long2IntOpenHashMap before = others;
      array = Arrays.copyOf(array, length);
      others = new Long2IntOpenHashMap(2);
      before.long2IntEntrySet().fastForEach(it -> store(it.getLongKey(), it.getIntValue()));
    }
  }
}
