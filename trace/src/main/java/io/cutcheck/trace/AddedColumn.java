package io.cutcheck.trace;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.BitSet;

/**
 * The changes to one of the {@link AddedColumns}. They come process by process, in order of state.
 * Those of a map must be real changes, and at most one for a process, state and key. A key is an
 * integer, or the code of a string.
 */
public final class AddedColumn {
  final String name;
  final ValueType type;

  /** Null for a plain variable. */
  final ValueType keyType;

  /** By process, where its changes end; 0 if it has none. */
  private final int[] ends;

  final IntArrayList states = new IntArrayList();
  final LongArrayList values = new LongArrayList();
  final LongArrayList keys = new LongArrayList();
  final BitSet removals = new BitSet();

  AddedColumn(String name, ValueType type, ValueType keyType, int processes) {
    this.name = name;
    this.type = type;
    this.keyType = keyType;
    this.ends = new int[processes];
  }

  public void assign(int process, int state, long value) {
    states.add(state);
    values.add(value);
    ends[process] = states.size();
  }

  public void put(int process, int state, long key, long value) {
    keys.add(key);
    assign(process, state, value);
  }

  public void remove(int process, int state, long key) {
    removals.set(keys.size());
    put(process, state, key, 0);
  }

  public int size() {
    return states.size();
  }

  /** Each process's first change, and at the end the total. */
  int[] firsts() {
    int[] first = new int[ends.length + 1];
    for (int process = 0; process < ends.length; process++) {
      first[process + 1] = Math.max(first[process], ends[process]);
    }
    return first;
  }

  /** Sorts the changes of each event by key. */
  void sort(LongComparator order) {
    int[] first = firsts();
    for (int process = 0; keyType != null && process < ends.length; process++) {
      for (int from = first[process], to = from; from < first[process + 1]; from = to) {
        while (to < first[process + 1] && states.getInt(to) == states.getInt(from)) {
          to++;
        }
        if (to - from > 1) {
          it.unimi.dsi.fastutil.Arrays.quickSort(
              from, to, (a, b) -> order.compare(keys.getLong(a), keys.getLong(b)), this::swap);
        }
      }
    }
  }

  private void swap(int one, int other) {
    keys.set(one, keys.set(other, keys.getLong(one)));
    values.set(one, values.set(other, values.getLong(one)));
    boolean isRemoval = removals.get(one);
    removals.set(one, removals.get(other));
    removals.set(other, isRemoval);
  }
}
