package io.cutcheck.verify.run;

import java.util.BitSet;

/**
 * A map's changes in order of key, then of process, and then of state: a counting sort. The arrays
 * are shared: only read them.
 */
public final class ChangesByKey {
  private final MapChanges map;

  /** By key, its first slot; and after the last key the total. */
  public final int[] firstSlot;

  // By slot.
  public final int[] changes;
  public final char[] processes;

  ChangesByKey(MapChanges map, int processCount) {
    this.map = map;
    this.changes = new int[map.first(processCount)];
    this.processes = new char[changes.length];
    int[] next = new int[map.keyCount() + 1];
    for (int change = 0; change < changes.length; change++) {
      next[map.key(change) + 1]++;
    }
    for (int key = 1; key < next.length; key++) {
      next[key] += next[key - 1];
    }
    this.firstSlot = next.clone();
    for (int process = 0; process < processCount; process++) {
      place(process, next);
    }
  }

  private void place(int process, int[] next) {
    for (int change = map.first(process), end = map.first(process + 1); change < end; change++) {
      int slot = next[map.key(change)]++;
      changes[slot] = change;
      processes[slot] = (char) process;
    }
  }

  int lastChange(int process, int state, int key) {
    int found = MapChanges.ABSENT;
    for (int low = firstSlot[key], end = firstSlot[key + 1]; low < end; ) {
      int middle = (low + end) >>> 1;
      boolean isOwn = processes[middle] == process;
      if (isOwn ? map.state(changes[middle]) > state : processes[middle] > process) {
        end = middle;
      } else {
        found = isOwn ? changes[middle] : found;
        low = middle + 1;
      }
    }
    return found;
  }

  void addHolders(int key, BitSet holders) {
    for (int slot = firstSlot[key], end = firstSlot[key + 1]; slot < end; slot++) {
      int holder = processes[slot];
      holders.set(holder);
      // Galloping passes the many changes that one process makes to a hot key.
      for (int leap = 1; leap < end - slot && processes[slot + leap] == holder; leap *= 2) {
        slot += leap;
      }
    }
  }
}
