package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import java.util.function.IntConsumer;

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
    int[] next = new int[legs + 3];
    for (int event = 0; event < legOfEvent.length; event++) {
      legOfEvent[event] = legOfEvent[event] == 0 ? legs + 1 : legOfEvent[event];
      next[legOfEvent[event] + 1]++;
    }
    for (int leg = 1; leg < next.length; leg++) {
      next[leg] += next[leg - 1];
    }
    int[] sorted = new int[legOfEvent.length];
    for (int rank = 0; rank < sorted.length; rank++) {
      sorted[next[legOfEvent[order.eventAt(rank)]]++] = order.eventAt(rank);
    }
    return sorted;
  }
}
