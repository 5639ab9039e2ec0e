package io.cutcheck.detect.history;

import java.util.stream.IntStream;

/** Of the prefixes that a search has given up, the shortest of those that got furthest. */
final class Furthest {
  private static final int SHOWN = 5;

  private int due = -1;
  private int length;
  private long state;
  private int[] last = {};

  void offer(OrderPrefix prefix, long stateAfter) {
    int size = prefix.taken.size();
    if (prefix.due() > due || prefix.due() == due && size < length) {
      due = prefix.due();
      length = size;
      state = stateAfter;
      last = new int[Math.min(SHOWN, size)];
      prefix.taken.getElements(size - last.length, last, 0, last.length);
    }
  }

  /** The operation that it could not take, or -1. */
  int due() {
    return due;
  }

  DeadEnd describe(KeyHistory history, Machine machine) {
    Operations all = history.all();
    return new DeadEnd(
        length,
        IntStream.of(last).mapToObj(it -> DeadEnd.Taken.of(all, history.rows()[it])).toList(),
        machine.describe(state),
        DeadEnd.Taken.of(all, history.rows()[due]));
  }
}
