package io.cutcheck.verify.interval;

import io.cutcheck.verify.run.MapChanges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntPredicate;

/**
 * The changes to one map, in <em>slots</em> that are sorted by key, process and state. A slot's
 * <em>place</em> numbers the states of all processes in one row.
 */
public final class MapIndex {
  final int[] places;
  final long[] values;
  final boolean[] removals;

  private final CaseContext context;
  private final MapChanges map;
  private final int[] firstOfKey;
  private final int[] holders;
  private final char[] processes;
  private final KeysOfProcess[] keysOfProcess;
  private final int[] scratch;

  /** A process's keys in the order in which they appear, each with its first and last state. */
  private record KeysOfProcess(int[] keys, int[] firstStates, MinMaxTree lastStates) {}

  MapIndex(CaseContext context, MapChanges map) {
    this.context = context;
    this.map = map;
    int changes = map.first(context.processes());
    context.charge(4L * changes);
    places = new int[changes];
    values = new long[changes];
    removals = new boolean[changes];
    processes = new char[changes];
    keysOfProcess = new KeysOfProcess[context.processes()];
    scratch = new int[map.keyCount()];
    holders = new int[map.keyCount()];
    firstOfKey = new int[map.keyCount() + 1];
    for (int change = 0; change < changes; change++) {
      firstOfKey[map.key(change) + 1]++;
    }
    for (int key = 0; key < scratch.length; key++) {
      firstOfKey[key + 1] += firstOfKey[key];
    }
    int[] nextSlot = firstOfKey.clone();
    for (int process = 0; process < keysOfProcess.length; process++) {
      addChanges(process, nextSlot);
    }
  }

  private void addChanges(int process, int[] nextSlot) {
    for (int change = map.first(process), end = map.first(process + 1); change < end; change++) {
      int key = map.key(change);
      int slot = nextSlot[key]++;
      holders[key] += slot == firstOfKey[key] || processes[slot - 1] != process ? 1 : 0;
      places[slot] = place(process, map.state(change));
      values[slot] = map.value(change);
      removals[slot] = map.isRemoval(change);
      processes[slot] = (char) process;
    }
  }

  int place(int process, int state) {
    return context.first[process] + process + state;
  }

  /** The key's first slot; the key count gives the total. */
  public int firstSlot(int key) {
    return firstOfKey[key];
  }

  /** How many processes ever have the key. */
  int holders(int key) {
    return holders[key];
  }

  public int process(int slot) {
    return processes[slot];
  }

  /** The first slot after all that this one's process has for the key. */
  public int nextProcess(int slot, int key) {
    return firstBeyond(slot, firstOfKey[key + 1], place(processes[slot] + 1, 0) - 1);
  }

  /** The first of these slots whose place is greater; or their end. */
  int firstBeyond(int from, int to, int place) {
    int low = from;
    for (int high = to; low < high; ) {
      // The answer is most often among the first few.
      int middle = low - from < 3 ? low : (low + high) >>> 1;
      if (places[middle] <= place) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Visits each key that the process has in some state of the range, and maybe a few more, while
   * the visitor says true.
   */
  public void forEachKey(int process, int from, int to, IntPredicate visitor) {
    if (keysOfProcess[process] == null) {
      keysOfProcess[process] = listKeys(process);
    }
    KeysOfProcess list = keysOfProcess[process];
    for (int i = list.lastStates.nextReaching(0, from);
        i < list.keys.length && list.firstStates[i] <= to;
        i = list.lastStates.nextReaching(i + 1, from)) {
      if (!visitor.test(list.keys[i])) {
        return;
      }
    }
  }

  private KeysOfProcess listKeys(int process) {
    var keys = new IntArrayList();
    var firstStates = new IntArrayList();
    var lastStates = new LongArrayList();
    for (int change = map.first(process), end = map.first(process + 1); change < end; change++) {
      int key = map.key(change);
      if (scratch[key] >= keys.size() || keys.getInt(scratch[key]) != key) {
        scratch[key] = keys.size();
        keys.add(key);
        firstStates.add(map.state(change));
        lastStates.add(0);
      }
      lastStates.set(scratch[key], map.isRemoval(change) ? map.state(change) - 1 : Long.MAX_VALUE);
    }
    long[] last = lastStates.elements();
    return new KeysOfProcess(
        keys.toIntArray(), firstStates.toIntArray(), new MinMaxTree(last, last, keys.size()));
  }
}
