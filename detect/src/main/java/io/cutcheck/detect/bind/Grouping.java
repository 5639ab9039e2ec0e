package io.cutcheck.detect.bind;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Some numbers, divided into groups by a key. Groups are numbered in the order of their first
 * members.
 */
final class Grouping {
  /** Keys from 0 up to this, as most are, are looked up without hashing. */
  private static final int SMALL_KEYS = 1 << 16;

  static final int BLOCK = 256;

  /** Writes the keys of a block of members, which start at this place. */
  interface Keys {
    void fill(int place, int[] block, int count, long[] keys);
  }

  private final int[] members;

  /** By place in {@link #members}. */
  private final int[] groupOf;

  private final Long2IntOpenHashMap groupOfKey = new Long2IntOpenHashMap(4);
  private final IntArrayList firsts = new IntArrayList();
  private final int[] starts;

  /** The members group by group; null until it is needed. */
  private int[] sorted;

  /** The key of each member is asked for by its place. */
  Grouping(int[] members, IntToLongFunction keyAt) {
    this(
        members,
        (place, _, count, keys) -> {
          for (int at = 0; at < count; at++) {
            keys[at] = keyAt.applyAsLong(place + at);
          }
        });
  }

  Grouping(int[] members, Keys source) {
    this.members = members;
    this.groupOf = new int[members.length];
    int[] groupOfSmallKey = new int[Math.min(SMALL_KEYS, members.length)]; // plus one
    long[] keys = new long[BLOCK];
    int[] block = new int[BLOCK];
    groupOfKey.defaultReturnValue(-1);
    for (int place = 0; place < members.length; place += BLOCK) {
      int count = Math.min(BLOCK, members.length - place);
      System.arraycopy(members, place, block, 0, count);
      source.fill(place, block, count, keys);
      assign(place, count, keys, groupOfSmallKey);
    }
    starts = new int[groups() + 1];
    for (int group : groupOf) {
      starts[group + 1]++;
    }
    for (int group = 1; group < starts.length; group++) {
      starts[group] += starts[group - 1];
    }
  }

  private void assign(int place, int count, long[] keys, int[] groupOfSmallKey) {
    for (int at = 0; at < count; at++) {
      long key = keys[at];
      boolean small = key >= 0 && key < groupOfSmallKey.length;
      int group = small ? groupOfSmallKey[(int) key] - 1 : groupOfKey.get(key);
      if (group < 0) {
        group = firsts.size();
        firsts.add(members[place + at]);
        groupOfKey.put(key, group);
        if (small) {
          groupOfSmallKey[(int) key] = group + 1;
        }
      }
      groupOf[place + at] = group;
    }
  }

  /** The groups of members that are together both here and in the other grouping of them. */
  Grouping refinedBy(Grouping other) {
    long width = other.groups();
    return new Grouping(members, place -> groupOf[place] * width + other.groupOf[place]);
  }

  int groups() {
    return firsts.size();
  }

  int first(int group) {
    return firsts.getInt(group);
  }

  int size(int group) {
    return starts[group + 1] - starts[group];
  }

  /** In the order in which they were given. */
  int[] members(int group) {
    if (sorted == null) {
      sorted = new int[members.length];
      int[] next = starts.clone();
      for (int place = 0; place < members.length; place++) {
        sorted[next[groupOf[place]]++] = members[place];
      }
    }
    return Arrays.copyOfRange(sorted, starts[group], starts[group + 1]);
  }

  int[] membersWith(long key) {
    int group = groupOfKey.get(key);
    return group < 0 ? new int[0] : members(group);
  }

  /**
   * Fills the arrays with the members of all groups that have a weight, in the order in which they
   * were given.
   */
  void collect(long[] weightOfGroup, int[] chosen, long[] weights) {
    for (int place = 0, at = 0; at < chosen.length; place++) {
      chosen[at] = members[place];
      weights[at] = weightOfGroup[groupOf[place]];
      at += weights[at] != 0 ? 1 : 0;
    }
  }

  /** About how many 8-byte words it takes. */
  long words() {
    return 3L * members.length / 2 + 4L * groups();
  }

  int size() {
    return members.length;
  }
}
