package io.cutcheck.detect.history;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.IntStream;

/**
 * Finds, anywhere in a history, an operation that needs a state which was gone before its call and
 * which nothing brings back in time. That tells a {@link StateSweep} where to start. Cost: a sort.
 */
final class StaleValues {
  private static final int NONE = -1;

  private StaleValues() {}

  /** An answered operation that leaves another state between the two, or -1. */
  static int anchor(KeyHistory history, Machine machine) {
    int[] from = history.from();
    int[] byCall = IntStream.range(0, from.length).toArray();
    IntArrays.radixSortIndirect(byCall, from, false);
    // For each number of answers, the one among them that was called last and leaves a certain
    // state.
    int[] latest = new int[history.answered() + 1];
    latest[0] = NONE;
    // By state, the last to be answered of those that store it and have been called.
    Long2IntOpenHashMap suppliers = new Long2IntOpenHashMap();
    suppliers.defaultReturnValue(NONE);
    for (int due = 0, called = 0; due < history.answered(); due++) {
      for (; called < from.length && from[byCall[called]] <= due; called++) {
        if (!machine.onlyLooks(byCall[called])) {
          suppliers.mergeInt(machine.certainlyAfter(byCall[called]), byCall[called], Math::max);
        }
      }
      long needed = machine.needs(due);
      int anchor = latest[Math.min(due, from[due])];
      if (needed != Machine.REFUSED
          && anchor != NONE
          && machine.certainlyAfter(anchor) != needed
          && suppliers.get(needed) < from[anchor]) {
        return anchor;
      }
      boolean isLater =
          machine.certainlyAfter(due) != Machine.REFUSED
              && (latest[due] == NONE || from[due] >= from[latest[due]]);
      latest[due + 1] = isLater ? due : latest[due];
    }
    return NONE;
  }
}
