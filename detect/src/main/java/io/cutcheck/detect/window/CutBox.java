package io.cutcheck.detect.window;

import io.cutcheck.trace.Events;

/** The consistent cuts between two of them. */
record CutBox(Events events, int[] low, int[] high) {
  boolean alwaysHas(int event) {
    return events.isIn(event, low);
  }

  boolean neverHas(int event) {
    return !events.isIn(event, high);
  }

  int openEvents() {
    int count = 0;
    for (int process = 0; process < low.length; process++) {
      count += high[process] - low[process];
    }
    return count;
  }
}
