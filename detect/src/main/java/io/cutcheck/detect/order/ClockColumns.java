package io.cutcheck.detect.order;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * Vector clocks, one column at a time, for {@code before}. A column takes one pass over the run,
 * and the latest few are kept.
 */
public final class ClockColumns {
  private static final int WORK_PER_EVENT = 4;

  private final EventOrder order;
  private final Meter meter;
  private final Int2ObjectLinkedOpenHashMap<int[]> kept = new Int2ObjectLinkedOpenHashMap<>();

  /** The order must be a whole run's. */
  public ClockColumns(EventOrder order, Meter meter) {
    this.order = order;
    this.meter = meter;
  }

  boolean has(int process) {
    return kept.containsKey(process);
  }

  /** The last state of {@code earlier} that is before this state of {@code later}, or -1. */
  public int lastBefore(int earlier, int later, int state) {
    if (state == 0 || earlier == later) {
      return state - 1;
    }
    int[] column = kept.getAndMoveToLast(earlier);
    if (column == null) {
      column = columnOf(earlier);
      kept.put(earlier, column);
      if (kept.size() > 1
          && (long) kept.size() * column.length > EngineLimits.clockColumnInts(column.length)) {
        kept.removeFirst();
      }
    }
    return column[order.events().event(later, state)];
  }

  /** For each event, how many of the process's events lie in its past. */
  private int[] columnOf(int process) {
    Events events = order.events();
    meter.charge((long) WORK_PER_EVENT * events.count());
    RankedEdges edges = order.rankedEdges();
    int[] labels = edges.newLabels();
    for (int number = 1; number <= events.countOf(process); number++) {
      edges.raise(labels, events.event(process, number), number);
    }
    edges.spreadForward(labels);
    return edges.byEvent(labels);
  }
}
