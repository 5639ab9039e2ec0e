package io.cutcheck.verify.interval;

import io.cutcheck.verify.run.MapChanges;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntPredicate;

/** The inverse of a map: for each process, the keys at which it ever has a given value. */
public final class KeysByValue {
  private final CaseContext context;
  private final MapChanges map;

  /** By process, the values of its changes in ascending order, and their keys. */
  private final long[][] values;

  private final long[][] keys;

  public KeysByValue(CaseContext context, MapChanges map) {
    this.context = context;
    this.map = map;
    this.values = new long[context.processes()][];
    this.keys = new long[context.processes()][];
  }

  /** Visits each such key once, while the visitor says true. The value may not be 0. */
  public void forEachKey(int process, long value, IntPredicate visitor) {
    if (values[process] == null) {
      sortChanges(process);
    }
    long[] sorted = values[process];
    int start = 0;
    for (int high = sorted.length; start < high; ) {
      int middle = (start + high) >>> 1;
      if (sorted[middle] < value) {
        start = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int i = start; i < sorted.length && sorted[i] == value; i++) {
      context.charge(1);
      boolean repeated = i > start && keys[process][i] == keys[process][i - 1];
      if (!repeated && !visitor.test((int) keys[process][i])) {
        return;
      }
    }
  }

  private void sortChanges(int process) {
    int first = map.first(process);
    int count = map.first(process + 1) - first;
    values[process] = new long[count];
    keys[process] = new long[count];
    for (int i = 0; i < count; i++) {
      values[process][i] = map.value(first + i);
      keys[process][i] = map.key(first + i);
    }
    LongArrays.radixSort(values[process], keys[process]);
    context.charge(16L * count);
  }
}
