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
      if (kept.size() > 1 && (long) kept.size() * column.length > EngineLimits.CLOCK_COLUMN_INTS) {
        kept.removeFirst();
      }
    }
    return column[order.events().event(later, state)];
  }

  /** For each event, how many of the process's events lie in its past. */
  private int[] columnOf(int process) {
    Events events = order.events();
    meter.charge((long) WORK_PER_EVENT * events.count());
    Edges needs = order.needs();
    int[] column = new int[events.count()];
    int[] latest = new int[events.processCount()];
    for (int rank = 0; rank < events.count(); rank++) {
      int event = order.eventAt(rank);
      int owner = events.processOf(event);
      int known = owner == process ? events.numberOf(event) : latest[owner];
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        known = Math.max(known, column[needs.target(edge)]);
      }
      column[event] = latest[owner] = known;
    }
    return column;
  }
}
