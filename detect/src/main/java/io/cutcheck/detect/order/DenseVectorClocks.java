package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Vector clocks for all events of a projection on a few processes. Mirrored, they describe each
 * event's future instead of its past.
 */
public final class DenseVectorClocks {
  private final Events events;
  private final int[] ranks;
  private final int[] processes;
  private final boolean forwards;

  /** For each event and process, how many events from its start (or its end) the event involves. */
  private final int[] clocks;

  /** The order has no groups, all its events are open, and they are those of these processes. */
  public DenseVectorClocks(EventOrder order, int[] processes, boolean forwards) {
    this.events = order.events();
    this.ranks = order.ranks();
    this.processes = processes;
    this.forwards = forwards;
    int width = processes.length;
    clocks = new int[Math.multiplyExact(events.count(), width)];
    Edges edges = forwards ? order.needs() : order.neededBy();
    for (int done = 0; done < order.openCount(); done++) {
      int event = order.eventAt(forwards ? done : order.openCount() - 1 - done);
      int process = events.processOf(event);
      int count = forwards ? event - events.first(process) + 1 : events.first(process + 1) - event;
      if (count > 1) {
        System.arraycopy(
            clocks, (forwards ? event - 1 : event + 1) * width, clocks, event * width, width);
      }
      for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
        int from = edges.target(edge) * width;
        for (int column = 0; column < width; column++) {
          clocks[event * width + column] =
              Math.max(clocks[event * width + column], clocks[from + column]);
        }
      }
      clocks[event * width + Arrays.binarySearch(processes, process)] = count;
    }
  }

  /** The latest event in the past of all of these (or the earliest in their future), or -1. */
  public int nearestCommon(IntArrayList all) {
    int best = -1;
    for (int column = 0; column < processes.length; column++) {
      int count = Integer.MAX_VALUE;
      for (int i = 0; i < all.size(); i++) {
        count = Math.min(count, clocks[all.getInt(i) * processes.length + column]);
      }
      int process = processes[column];
      int event = forwards ? events.first(process) + count - 1 : events.first(process + 1) - count;
      if (count > 0 && (best < 0 || ranks[event] > ranks[best] == forwards)) {
        best = event;
      }
    }
    return best;
  }
}
