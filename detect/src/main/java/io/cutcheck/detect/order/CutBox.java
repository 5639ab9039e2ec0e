package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;

/** The consistent cuts between two of them. */
public record CutBox(Events events, int[] low, int[] high) {
  public static CutBox whole(Events events) {
    return new CutBox(events, new int[events.processCount()], events.fullCut());
  }

  public static CutBox at(Events events, int[] cut) {
    return new CutBox(events, cut, cut);
  }

  public boolean alwaysHas(int event) {
    return events.isIn(event, low);
  }

  public boolean neverHas(int event) {
    return !events.isIn(event, high);
  }

  public int openEvents() {
    int count = 0;
    for (int process = 0; process < low.length; process++) {
      count += high[process] - low[process];
    }
    return count;
  }

  public boolean isWhole() {
    return openEvents() == events.count();
  }
}
