package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.TimestampRanks;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Orders a whole run's events lazily: none comes before something that was asked for needs it. Each
 * request begins a <em>leg</em>, within which events keep the order of their ranks.
 */
public final class LazyScheduler {
  private final EventOrder order;
  private final Events events;
  private final MovingCut frontier;
  private final int[] done;

  /** Counted from 1; 0 for an event that has not run. */
  private final int[] legOfEvent;

  private int legs;

  public LazyScheduler(EventOrder order) {
    this.order = order;
    this.events = order.events();
    this.frontier = order.rising();
    this.done = order.least();
    this.legOfEvent = new int[events.count()];
  }

  /**
   * The schedule that is nearest to the logged timestamps, and so to what really happened. They
   * must be comparable.
   */
  public static int[] byTimestamps(EventOrder order) {
    TimestampRanks times = order.trace().timestampRanks();
    return sorted(order, times::latestInPast, times.count() + 1);
  }

  /** Runs the event, and all that it needs. Those that had not run are reported, in no order. */
  public void runThrough(int event, IntConsumer onEvent) {
    legs++;
    frontier.pass(event);
    for (int process; (process = frontier.settleNext()) != MovingCut.SETTLED; ) {
      while (done[process] < frontier.state(process)) {
        int next = events.event(process, ++done[process]);
        legOfEvent[next] = legs;
        onEvent.accept(next);
      }
    }
  }

  /** All events in order, with those that nothing has needed last. */
  public int[] finish() {
    return sorted(order, event -> legOfEvent[event] == 0 ? legs : legOfEvent[event] - 1, legs + 1);
  }

  /** By leg, counted from 0, and within a leg by rank. */
  private static int[] sorted(EventOrder order, IntUnaryOperator legOf, int legs) {
    int[] sorted = new int[order.events().count()];
    int[] next = new int[legs + 1];
    for (int event = 0; event < sorted.length; event++) {
      next[legOf.applyAsInt(event) + 1]++;
    }
    for (int leg = 1; leg < next.length; leg++) {
      next[leg] += next[leg - 1];
    }
    for (int rank = 0; rank < sorted.length; rank++) {
      sorted[next[legOf.applyAsInt(order.eventAt(rank))]++] = order.eventAt(rank);
    }
    return sorted;
  }
}
