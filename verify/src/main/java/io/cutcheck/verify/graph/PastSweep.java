package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Goes through the events, each after all that precede it, and knows the past of the present one.
 * Vector clocks give what its messages put there. A path needs at most one jump by the wall clocks,
 * so the ticks' labels give the rest.
 */
final class PastSweep {
  private static final int ENTRIES_PER_STEP = 16;

  private final Run run;
  private final HappenedBefore order;
  private final Meter meter;

  /** By process, one more than its last event that messages put in the present one's past. */
  private int[] clock;

  private int lastTick;

  /** Until it runs, it stands before all events. */
  PastSweep(CheckScope scope) {
    this.run = scope.run();
    this.order = scope.order();
    this.meter = scope.meter();
    this.clock = new int[run.processes()];
  }

  /** Whether an event of this process is the present one, or before it. */
  boolean has(int process, int event) {
    return clock[process] > event || lastTick > 0 && order.firstTickAfter(event) <= lastTick;
  }

  /** Shows each event to the test, until it is true of one. */
  boolean anyEvent(IntPredicate test) {
    int[] receipts = run.firstReceipts();
    int[] sends = run.sendsReceived();
    int[] uses = new int[run.events()];
    IntStream.range(0, receipts[run.events()]).forEach(slot -> uses[sends[slot]]++);
    long made = requireRoom(run.processes());
    int[][] latest = new int[run.processes()][run.processes()];
    int[][] sent = new int[run.events()][];
    Deque<int[]> free = new ArrayDeque<>();
    for (int event : inOrder()) {
      clock = latest[run.processOf(event)];
      for (int slot = receipts[event]; slot < receipts[event + 1]; slot++) {
        raise(clock, sent[sends[slot]]);
        if (--uses[sends[slot]] == 0) {
          free.push(sent[sends[slot]]);
          sent[sends[slot]] = null;
        }
      }
      meter.charge(
          2 + (long) (receipts[event + 1] - receipts[event]) * clock.length / ENTRIES_PER_STEP);
      clock[run.processOf(event)] = event + 1;
      lastTick = order.lastTickBefore(event);
      if (uses[event] > 0) {
        made = requireRoom(made + (free.isEmpty() ? 1 : 0));
        sent[event] = free.isEmpty() ? new int[clock.length] : free.pop();
        System.arraycopy(clock, 0, sent[event], 0, clock.length);
      }
      if (test.test(event)) {
        return true;
      }
    }
    return false;
  }

  /** By the last tick in their past, and then by their messages. */
  private int[] inOrder() {
    int[] byMessages = run.topologicalOrder();
    int ticks = order.first(order.processes()) - run.events();
    Chains byTick =
        Chains.of(
            ticks + 1, IntArrayList.toList(IntStream.of(byMessages).map(order::lastTickBefore)));
    IntArrayList sorted = new IntArrayList(byMessages.length);
    for (int tick = 0; tick <= ticks; tick++) {
      for (int rank = byTick.first(tick); rank != Chains.END; rank = byTick.after(rank)) {
        sorted.add(byMessages[rank]);
      }
    }
    return sorted.toIntArray();
  }

  private long requireRoom(long clocks) {
    if (clocks * run.processes() > CheckerLimits.SWEPT_CLOCK_ENTRIES) {
      throw new CheckerLimitReached("the run's vector clocks are too large for the checker");
    }
    return clocks;
  }

  private static void raise(int[] clock, int[] other) {
    for (int process = 0; process < clock.length; process++) {
      clock[process] = Math.max(clock[process], other[process]);
    }
  }
}
