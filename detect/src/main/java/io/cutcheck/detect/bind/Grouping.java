package io.cutcheck.detect.bind;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/** Some numbers, sorted into groups by a key. Groups are numbered by their first member. */
final class Grouping {
  private final Long2IntOpenHashMap groupOfKey = new Long2IntOpenHashMap(4);
  private final int[] starts;
  private final int[] sorted;

  /** Each member has the key at the same place. The keys are used up. */
  Grouping(int[] members, long[] keys) {
    renumber(keys, groupOfKey);
    starts = new int[groupOfKey.size() + 1];
    for (long group : keys) {
      starts[(int) group]++;
    }
    for (int group = 1; group < starts.length; group++) {
      starts[group] += starts[group - 1];
    }
    // Each group is filled from its end, which turns the ends into starts.
    sorted = new int[members.length];
    for (int i = members.length - 1; i >= 0; i--) {
      sorted[--starts[(int) keys[i]]] = members[i];
    }
  }

  /** Changes the keys so that two are equal only if they were, and the further keys are too. */
  static void refine(long[] keys, long[] further) {
    renumber(keys, new Long2IntOpenHashMap(4));
    renumber(further, new Long2IntOpenHashMap(4));
    for (int i = 0; i < keys.length; i++) {
      keys[i] = keys[i] * keys.length + further[i];
    }
  }

  private static void renumber(long[] keys, Long2IntOpenHashMap numbers) {
    numbers.defaultReturnValue(-1);
    for (int i = 0; i < keys.length; i++) {
      int known = numbers.putIfAbsent(keys[i], numbers.size());
      keys[i] = known < 0 ? numbers.size() - 1 : known;
    }
  }

  int groups() {
    return starts.length - 1;
  }

  int size(int group) {
    return starts[group + 1] - starts[group];
  }

  /** Members keep the order in which they were given. */
  int member(int group, int index) {
    return sorted[starts[group] + index];
  }

  int[] membersWith(long key) {
    int group = groupOfKey.get(key);
    return group < 0 ? new int[0] : Arrays.copyOfRange(sorted, starts[group], starts[group + 1]);
  }
}
