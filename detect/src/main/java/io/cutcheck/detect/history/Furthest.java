package io.cutcheck.detect.history;

import java.util.stream.IntStream;

/**
 * Of the prefixes that a search has given up, the shortest of those that fail at the latest answer.
 */
final class Furthest {
  private static final int SHOWN = 5;

  private int blocked = -1;
  private int length;
  private long state;
  private int[] last = {};

  /**
   * @param operation the answered one that can't follow
   */
  void offer(OrderPrefix prefix, long stateAfter, int operation) {
    int size = prefix.taken.size();
    if (operation > blocked || operation == blocked && size < length) {
      blocked = operation;
      length = size;
      state = stateAfter;
      last = prefix.inOrder(Math.max(0, size - 4 * SHOWN));
    }
  }

  /** The operation that it could not take, or -1. */
  int blocked() {
    return blocked;
  }

  DeadEnd describe(KeyHistory history, Machine machine, boolean isOfSomeItems) {
    Operations all = history.all();
    return new DeadEnd(
        length,
        IntStream.of(last)
            .skip(Math.max(0, last.length - SHOWN))
            .mapToObj(it -> DeadEnd.Taken.of(all, history.rows()[it]))
            .toList(),
        machine.describe(state),
        DeadEnd.Taken.of(all, history.rows()[blocked]),
        isOfSomeItems);
  }
}
