package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.join.column.EntryIndex;
import java.util.Arrays;
import java.util.function.LongToIntFunction;

/**
 * The values of a key that changes with one process, for reading the maps of many others at it.
 * Where a map is sharded, each of those can have only a few of the values.
 */
final class ChangingKey {
  private static final int FEW_VALUES = 64;

  final StepFunction steps;
  private final long[] values;

  // By value: the first and the last process that ever has it as a key.
  private final int[] firstHolder;
  private final int[] lastHolder;

  /** The function gives a value's number as a key of the map, or a negative one. */
  ChangingKey(StepFunction steps, EntryIndex index, LongToIntFunction keyOf) {
    this.steps = steps;
    long[] all = new long[steps.size()];
    Arrays.setAll(all, steps::value);
    Arrays.sort(all);
    firstHolder = new int[all.length];
    lastHolder = new int[all.length];
    int count = 0;
    for (int at = 0; at < all.length; at++) {
      int key = at > 0 && all[at] == all[at - 1] ? -1 : keyOf.applyAsInt(all[at]);
      if (key >= 0 && index.firstOfKey(key) < index.firstOfKey(key + 1)) {
        firstHolder[count] = index.process(index.firstOfKey(key));
        lastHolder[count] = index.process(index.firstOfKey(key + 1) - 1);
        all[count++] = all[at];
      }
    }
    values = Arrays.copyOf(all, count);
  }

  boolean hasManyValues() {
    return values.length > FEW_VALUES;
  }

  /** Ascending, and among them all that the process ever has as keys. */
  long[] valuesFor(int process) {
    long[] found = new long[values.length];
    int count = 0;
    for (int at = 0; at < values.length; at++) {
      if (firstHolder[at] <= process && process <= lastHolder[at]) {
        found[count++] = values[at];
      }
    }
    return Arrays.copyOf(found, count);
  }
}
