package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * Vector clocks, one column at a time, for {@code before}. A column takes one pass over the run,
 * and the latest few are kept.
 */
final class ClockColumns {
  private static final int MOST_INTS_KEPT = 16 << 20;
  private static final int WORK_PER_EVENT = 4;

  private final Trace trace;
  private final FormulaFactory formulas;
  private final Int2ObjectLinkedOpenHashMap<int[]> kept = new Int2ObjectLinkedOpenHashMap<>();

  ClockColumns(Trace trace, FormulaFactory formulas) {
    this.trace = trace;
    this.formulas = formulas;
  }

  /** The last state of {@code earlier} that is before this state of {@code later}, or -1. */
  int lastBefore(int earlier, int later, int state) {
    if (state == 0 || earlier == later) {
      return state - 1;
    }
    int[] column = kept.getAndMoveToLast(earlier);
    if (column == null) {
      column = columnOf(earlier);
      kept.put(earlier, column);
      if (kept.size() > 1 && (long) kept.size() * column.length > MOST_INTS_KEPT) {
        kept.removeFirst();
      }
    }
    return column[trace.events().event(later, state)];
  }

  /** For each event, how many of the process's events lie in its past. */
  private int[] columnOf(int process) {
    Events events = trace.events();
    formulas.meter().charge((long) WORK_PER_EVENT * events.count());
    Edges needs = EventOrder.of(trace).needs();
    int[] column = new int[events.count()];
    int[] latest = new int[events.processCount()];
    for (int event : trace.order()) {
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
