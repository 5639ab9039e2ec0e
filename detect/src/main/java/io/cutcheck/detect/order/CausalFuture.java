package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import java.util.Arrays;

/** The events that follow from one event, explored in topological order only as far as asked. */
public final class CausalFuture {
  private static final int UNREACHED = Integer.MAX_VALUE;

  private final EventOrder order;
  private final int[] ranks;
  private final int[] firstOfProcess;
  private int nextRank;

  public CausalFuture(EventOrder order, int origin) {
    this.order = order;
    this.ranks = order.ranks();
    this.firstOfProcess = new int[order.events().processCount()];
    Arrays.fill(firstOfProcess, UNREACHED);
    firstOfProcess[order.events().processOf(origin)] = origin;
    nextRank = ranks[origin] + 1;
  }

  /** The rank up to which it has explored. */
  public int nextRank() {
    return nextRank;
  }

  public boolean includes(int event) {
    int process = order.events().processOf(event);
    while (firstOfProcess[process] == UNREACHED && nextRank <= ranks[event]) {
      take(order.eventAt(nextRank++));
    }
    return firstOfProcess[process] <= event;
  }

  private void take(int event) {
    Events events = order.events();
    Edges needs = order.needs();
    int process = events.processOf(event);
    if (firstOfProcess[process] == UNREACHED) {
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        int sender = needs.target(edge);
        if (sender >= firstOfProcess[events.processOf(sender)]) {
          firstOfProcess[process] = event;
        }
      }
    }
  }
}
