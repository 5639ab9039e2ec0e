package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.range.Saturating;
import io.cutcheck.trace.Events;
import java.util.Arrays;

/**
 * What the rows of each zone of a {@link ZoneMap} add to an aggregate, and from when on a cut has
 * them all. A zone whose rows all count is then added at once, so a window of time or of values
 * costs the logarithm of its rows.
 */
final class ZoneTotals {
  private static final int NEVER = Integer.MAX_VALUE;
  private static final int STEPS_PER_ROW = 6;

  private final JoinContext context;
  private final Scalar.Reduction reduction;

  /** By node. */
  private final long[] totals;

  private final boolean[] inexact;

  /** The state of the busiest process, and the tick, of which either ensures all rows. */
  private final int[] states;

  private final int[] ticks;

  /** The table has one name, for members that never leave the cut, and determines the body. */
  ZoneTotals(ZoneMap map, Table table, int[] rows, Scalar.Reduce reduce) {
    int leaves = map.leaves();
    this.context = table.scope.context;
    this.reduction = reduce.reduction();
    this.totals = new long[2 * leaves];
    this.inexact = new boolean[totals.length];
    this.states = new int[totals.length];
    this.ticks = new int[totals.length];
    if (reduction != Scalar.Reduction.SUM) {
      Arrays.fill(totals, reduction == Scalar.Reduction.MIN ? Long.MAX_VALUE : Long.MIN_VALUE);
    }
    Node body = table.compile(reduce.body());
    int end = map.firstPlace(2 * leaves);
    for (int first = map.firstPlace(leaves), leaf = leaves; first < end; first += Batch.CAPACITY) {
      Batch batch = table.rows(rows, first, Math.min(end, first + Batch.CAPACITY));
      context.meter.charge((long) STEPS_PER_ROW * batch.size());
      body.evaluate(batch);
      for (int i = 0; i < batch.size(); i++) {
        leaf += first + i == map.firstPlace(leaf + 1) ? 1 : 0;
        inexact[leaf] |= body.low[i] != body.high[i];
        addRow(leaf, table, rows[first + i], body.low[i], map.busiestProcess());
      }
    }
    for (int node = totals.length - 1; node > ZoneMap.ROOT; node--) {
      inexact[node / 2] |= inexact[node];
      add(node / 2, totals[node], states[node], ticks[node]);
    }
  }

  /** Whether every cut from this state of the busiest process and this tick on has that total. */
  boolean isWhole(int node, int firstState, int firstTick) {
    return !inexact[node] && (states[node] <= firstState || ticks[node] < firstTick);
  }

  long of(int node) {
    return totals[node];
  }

  private void addRow(int leaf, Table table, int row, long value, int busiest) {
    Events events = context.order.events();
    int last = table.openingEvent(row);
    long copies = 1;
    if (table.member().sort() == BoundName.Sort.PAST_STATE) {
      int slot = table.scope.slotOf(table.member());
      int to = table.column(slot + 2)[row];
      last = to == 0 ? -1 : events.event(table.column(slot)[row], to);
      copies = to - table.column(slot + 1)[row] + 1;
    }
    long amount = reduction == Scalar.Reduction.SUM ? Saturating.product(value, copies) : value;
    if (last < 0 || context.bounds.isSingleCut()) {
      add(leaf, amount, 0, 0);
    } else {
      int state = events.processOf(last) == busiest ? events.numberOf(last) : NEVER;
      add(leaf, amount, state, context.order.timeline().until(last));
    }
  }

  private void add(int node, long amount, int state, int tick) {
    states[node] = Math.max(states[node], state);
    ticks[node] = Math.max(ticks[node], tick);
    totals[node] =
        switch (reduction) {
          case SUM -> Saturating.sum(totals[node], amount);
          case MIN -> Math.min(totals[node], amount);
          case MAX, EXISTS -> Math.max(totals[node], amount);
        };
    inexact[node] |=
        reduction == Scalar.Reduction.SUM
            && (ReductionBounds.isSaturated(amount) || ReductionBounds.isSaturated(totals[node]));
  }
}
