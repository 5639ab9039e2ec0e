package io.cutcheck.detect.window;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** For each open event of a window, a set of such events with at most one of each process. */
final class LatestSlots {
  private final int[] processAt;
  private final int[] start;
  private final int[] size;
  private final IntArrayList pool;

  /** By process, where in the pool it last had an event. */
  private final int[] placeOf;

  LatestSlots(int[] processAt, int processes) {
    this.processAt = processAt;
    start = new int[processAt.length];
    size = new int[processAt.length];
    pool = new IntArrayList(2 * processAt.length);
    pool.add(0); // so that no set starts at the place that all processes have at first
    placeOf = new int[processes];
  }

  /** Gives a slot the latest of each process from the sets of some others, and says how many. */
  int unite(int slot, int[] others, int from, int to) {
    if (to - from == 1) {
      start[slot] = start[others[from]];
      size[slot] = size[others[from]];
      return size[slot];
    }
    start[slot] = pool.size();
    for (int other = from; other < to; other++) {
      for (int at = 0; at < size[others[other]]; at++) {
        int member = get(others[other], at);
        int place = placeOf[processAt[member]];
        if (place >= start[slot]) {
          pool.set(place, Math.max(member, pool.getInt(place)));
        } else {
          placeOf[processAt[member]] = pool.size();
          pool.add(member);
        }
      }
    }
    size[slot] = pool.size() - start[slot];
    return size[slot];
  }

  int get(int slot, int at) {
    return pool.getInt(start[slot] + at);
  }

  void replaceByItself(int slot) {
    start[slot] = pool.size();
    size[slot] = 1;
    pool.add(slot);
  }
}
