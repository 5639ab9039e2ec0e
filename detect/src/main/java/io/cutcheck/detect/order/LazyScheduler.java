package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.TimestampRanks;
import java.util.BitSet;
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

  /**
   * The schedule that is nearest to the logged timestamps, and so to what really happened. They
   * must be comparable.
   */
  public static int[] byTimestamps(EventOrder order) {
    TimestampRanks times = order.trace().timestampRanks();
    int[] legs = new int[order.openCount() + 1];
    int[] ranks = order.ranks();
    for (int event = 0; event < ranks.length; event++) {
      legs[ranks[event] + 1] = times.latestInPast(event);
    }
    return sorted(order, legs, times.count() + 1);
  }

  /** The schedule that asking for these events in the order of their ranks would give. */
  public static int[] asNeededBy(EventOrder order, BitSet wanted) {
    RankedEdges edges = order.rankedEdges();
    int[] legs = edges.newLabels();
    int[] ranks = order.ranks();
    for (int event = wanted.nextSetBit(0); event >= 0; event = wanted.nextSetBit(event + 1)) {
      edges.raise(legs, event, ranks.length - ranks[event]);
    }
    edges.spreadBackward(legs);
    for (int place = 0; place < legs.length; place++) {
      legs[place] = ranks.length - legs[place];
    }
    return sorted(order, legs, legs.length);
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
    int[] byPlace = new int[legOfEvent.length + 1];
    int[] ranks = order.ranks();
    for (int event = 0; event < ranks.length; event++) {
      byPlace[ranks[event] + 1] = legOfEvent[event] == 0 ? legs : legOfEvent[event] - 1;
    }
    return sorted(order, byPlace, legs + 1);
  }

  /** By leg, and within a leg by rank. Each event's leg, from 0, stands at its rank plus one. */
  private static int[] sorted(EventOrder order, int[] legAt, int legs) {
    int[] sorted = new int[order.openCount()];
    int[] next = new int[legs + 1];
    for (int rank = 0; rank < sorted.length; rank++) {
      next[legAt[rank + 1] + 1]++;
    }
    for (int leg = 1; leg < next.length; leg++) {
      next[leg] += next[leg - 1];
    }
    for (int rank = 0; rank < sorted.length; rank++) {
      sorted[next[legAt[rank + 1]]++] = order.eventAt(rank);
    }
    return sorted;
  }
}
