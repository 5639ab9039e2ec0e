package io.cutcheck.verify.derive;

import io.cutcheck.query.UnsetType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/**
 * The changes to one added variable or map, as the checker has computed them: process by process,
 * in order of state. A string is its code in the logged run, which is negative if that lacks it.
 */
final class ComputedColumn {
  final String name;
  final UnsetType type;
  final IntArrayList processes = new IntArrayList();
  final IntArrayList states = new IntArrayList();
  final LongArrayList values = new LongArrayList();

  /** Only a map has these two. */
  final LongArrayList keys = new LongArrayList();

  final BitSet removals = new BitSet();

  ComputedColumn(String name, UnsetType type) {
    this.name = name;
    this.type = type;
  }

  void assign(int process, int state, long value) {
    processes.add(process);
    states.add(state);
    values.add(value);
  }

  void put(int process, int state, long key, long value) {
    keys.add(key);
    assign(process, state, value);
  }

  void remove(int process, int state, long key) {
    removals.set(size());
    put(process, state, key, 0);
  }

  int size() {
    return states.size();
  }
}
