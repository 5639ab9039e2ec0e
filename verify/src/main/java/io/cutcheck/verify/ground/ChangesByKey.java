package io.cutcheck.verify.ground;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.StepFunctions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/** The changes of one map, sorted by key, so that the work on a key follows its changes. */
final class ChangesByKey {
  private final MapVariable changes;
  private final int[] firstOfKey;

  /** The changes by key, and then in their own order: by process and by state. */
  private final int[] sorted;

  private final char[] processes;

  /** The changes that are their process's first of their key. */
  private final BitSet firstOnProcess = new BitSet();

  ChangesByKey(MapVariable changes, int processCount, Meter meter) {
    this.changes = changes;
    int count = changes.first(processCount);
    meter.charge(4L * count);
    firstOfKey = new int[changes.keyCount() + 1];
    for (int change = 0; change < count; change++) {
      firstOfKey[changes.key(change) + 1]++;
    }
    for (int key = 0; key < changes.keyCount(); key++) {
      firstOfKey[key + 1] += firstOfKey[key];
    }
    int[] next = firstOfKey.clone();
    sorted = new int[count];
    processes = new char[count];
    for (int process = 0; process < processCount; process++) {
      for (int change = changes.first(process); change < changes.first(process + 1); change++) {
        int key = changes.key(change);
        int place = next[key]++;
        if (place == firstOfKey[key] || processes[place - 1] != process) {
          firstOnProcess.set(change);
        }
        sorted[place] = change;
        processes[place] = (char) process;
      }
    }
  }

  MapVariable changes() {
    return changes;
  }

  /** The key's value on the process, or whether it is present, as a function of the state. */
  GroundTerm entry(int process, int key, boolean presence, StepFunctions pieces) {
    if (key == MapVariable.ABSENT) {
      return Constant.ZERO;
    }
    for (int at = firstPlace(process, key);
        at < firstOfKey[key + 1] && processes[at] == process;
        at++) {
      int change = sorted[at];
      pieces.change(
          changes.state(change),
          presence ? changes.isRemoval(change) ? 0 : 1 : changes.value(change));
    }
    return pieces.build(process);
  }

  /** The processes that ever change the key, in order. */
  IntArrayList holders(int key) {
    IntArrayList holders = new IntArrayList(4);
    for (int at = key < 0 ? 0 : firstOfKey[key]; key >= 0 && at < firstOfKey[key + 1]; at++) {
      if (holders.isEmpty() || holders.topInt() != processes[at]) {
        holders.add(processes[at]);
      }
    }
    return holders;
  }

  /** The keys that the process ever changes. */
  IntArrayList keys(int process) {
    IntArrayList keys = new IntArrayList();
    for (int change = changes.first(process), end = changes.first(process + 1);
        change < end;
        change++) {
      if (firstOnProcess.get(change)) {
        keys.add(changes.key(change));
      }
    }
    return keys;
  }

  private int firstPlace(int process, int key) {
    int found =
        Arrays.binarySearch(sorted, firstOfKey[key], firstOfKey[key + 1], changes.first(process));
    return found >= 0 ? found : -found - 1;
  }
}
