package io.cutcheck.verify.witness;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;

/** What one map holds in any state, found among the changes of one key. */
final class MapHistory {
  static final int ABSENT = -1;

  final MapVariable changes;
  private final int processes;

  /** The changes, sorted by key, then by process, then by state. */
  private final int[] byKey;

  private final int[] firstOfKey;

  MapHistory(MapVariable changes, int processes, Meter meter) {
    this.changes = changes;
    this.processes = processes;
    byKey = new int[changes.first(processes)];
    meter.charge(2L * byKey.length);
    firstOfKey = new int[changes.keyCount() + 1];
    for (int change = 0; change < byKey.length; change++) {
      firstOfKey[changes.key(change) + 1]++;
    }
    for (int key = 0; key < changes.keyCount(); key++) {
      firstOfKey[key + 1] += firstOfKey[key];
    }
    int[] next = firstOfKey.clone();
    for (int change = 0; change < byKey.length; change++) {
      byKey[next[changes.key(change)]++] = change;
    }
  }

  /** The change that gave the key its value in this state, or {@link #ABSENT}. */
  int entry(long state, int key) {
    if (key == MapVariable.ABSENT) {
      return ABSENT;
    }
    int first = changes.first(PackedState.process(state));
    int end = changes.first(PackedState.process(state) + 1);
    int number = PackedState.number(state);
    IntPredicate isLater =
        at -> byKey[at] >= end || byKey[at] >= first && changes.state(byKey[at]) > number;
    int last = firstWhere(isLater, firstOfKey[key], firstOfKey[key + 1]) - 1;
    return last < firstOfKey[key] || byKey[last] < first || changes.isRemoval(byKey[last])
        ? ABSENT
        : byKey[last];
  }

  /** The number after that of the last change that the state has seen. */
  int endOfChanges(long state) {
    int process = PackedState.process(state);
    return firstWhere(
        change -> changes.state(change) > PackedState.number(state),
        changes.first(process),
        changes.first(process + 1));
  }

  /** The map is the same in any two states that have the same version. */
  long version(long state) {
    return PackedState.of(PackedState.process(state), endOfChanges(state));
  }

  /** The processes that ever have the key, in order. */
  IntList holders(int key) {
    IntList holders = new IntArrayList();
    if (key != MapVariable.ABSENT) {
      for (int at = firstOfKey[key]; at < firstOfKey[key + 1]; ) {
        int change = byKey[at];
        int process = firstWhere(it -> changes.first(it + 1) > change, 0, processes);
        holders.add(process);
        at = firstWhere(it -> byKey[it] >= changes.first(process + 1), at, firstOfKey[key + 1]);
      }
    }
    return holders;
  }

  /** Binary search, for a test that is false up to some point and true from there on. */
  static int firstWhere(IntPredicate test, int from, int to) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
