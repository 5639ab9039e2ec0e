package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.StateRange;
import io.cutcheck.trace.MapVariable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;

/** Binds a name to each key at which a known process's map ever has a known value, once. */
final class KeyByValueScan implements Stage {
  private static final int LOOKUP_COST = 30;

  private final NameCursor cursor;
  private final MapVariable map;
  private final StateRange state;
  private final ScalarNode value;
  private final StepAccount steps;
  private final Stage next;

  /** For each process that has been met: its changes but removals, by value and then by key. */
  private final int[][] changesByValue;

  /** An earlier stage evaluates the value. */
  KeyByValueScan(
      ScalarCompiler scope, AccessPath.KeysWithValue path, ScalarNode value, Stage next) {
    this.cursor = scope.cursorOf(path.name());
    this.map = path.name().map();
    this.state = scope.range(path.state());
    this.value = value;
    this.steps = scope.context().steps();
    this.next = next;
    this.changesByValue = new int[scope.context().trace().processNames().size()][];
  }

  @Override
  public boolean run() {
    state.load();
    steps.charge(LOOKUP_COST);
    int[] changes = changesOf(state.process());
    long wanted = value.min();
    int first = firstWith(changes, wanted);
    for (int place = first;
        place < changes.length && map.value(changes[place]) == wanted;
        place++) {
      steps.charge(2);
      int key = map.key(changes[place]);
      if (place == first || key != map.key(changes[place - 1])) {
        cursor.moveTo(key);
        if (next.run()) {
          return true;
        }
      }
    }
    return false;
  }

  private int firstWith(int[] changes, long wanted) {
    int low = 0;
    int high = changes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (map.value(changes[middle]) < wanted) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int[] changesOf(int process) {
    if (changesByValue[process] == null) {
      int[] changes =
          IntStream.range(map.first(process), map.first(process + 1))
              .filter(it -> !map.isRemoval(it))
              .toArray();
      steps.charge((long) LOOKUP_COST * changes.length);
      IntArrays.quickSort(
          changes,
          (one, other) ->
              map.value(one) != map.value(other)
                  ? Long.compare(map.value(one), map.value(other))
                  : Integer.compare(map.key(one), map.key(other)));
      changesByValue[process] = changes;
    }
    return changesByValue[process];
  }
}
