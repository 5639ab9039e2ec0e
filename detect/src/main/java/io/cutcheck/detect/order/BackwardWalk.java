package io.cutcheck.detect.order;

import io.cutcheck.trace.ClockTicks;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.TickedOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Tells whether one event needs another, by a search backwards from it, breadth first by process.
 * It leaves out every event that the ranks or the {@link Timeline} show to be too early, so it is
 * short where the two are close in time.
 */
public final class BackwardWalk {
  /** The timeline costs two passes over the run, which a few walks do not repay. */
  private static final int EVENTS_PER_VISIT = 16;

  private static final int TRAIL_HOPS = 5;

  private final EventOrder order;
  private final Events events;
  private final int[] ranks;

  /** During a walk, by process: the events below these numbers are reached, and are scanned. */
  private final int[] reached;

  private final int[] scanned;
  private final IntArrayList queue = new IntArrayList();
  private long visited;
  private Timeline timeline;

  /** Null unless the run is under a skew. */
  private final ClockTicks ticks;

  public BackwardWalk(EventOrder order) {
    this.order = order;
    this.events = order.events();
    this.ranks = order.ranks();
    this.ticks = order.trace().ticked().map(TickedOrder::ticks).orElse(null);
    this.reached = new int[events.processCount()];
    this.scanned = new int[events.processCount()];
  }

  /** How many events all walks so far have visited. */
  public long visited() {
    return visited;
  }

  /** Quick, and true only if {@link #needs} is. */
  boolean surelyNeeds(int start, int goal) {
    if (order.isTotal()) {
      return ranks[goal] < ranks[start];
    }
    if (timeline != null) {
      return timeline.until(goal) < timeline.since(start);
    }
    return ticks != null
        && Math.max(start, goal) < events.first(events.processCount() - 1)
        && ticks.firstAfter(goal) <= ticks.lastInPast(start);
  }

  /** Whether every cut that has the one event has the goal. Both are open. */
  public boolean needs(int start, int goal) {
    return isOnTrail(start, goal) || search(start, goal);
  }

  /** A cause is mostly a few hops back, each the last message that somebody had received. */
  private boolean isOnTrail(int start, int goal) {
    EventOrder logged = order.withoutTicks();
    Edges needs = start < logged.events().count() ? logged.needs() : order.needs();
    int end = events.first(events.processOf(goal) + 1);
    for (int hop = 0, event = start; hop < TRAIL_HOPS; hop++) {
      int edge = needs.first(event + 1) - 1;
      if (edge < needs.first(events.first(events.processOf(event)))) {
        return false;
      }
      event = needs.target(edge);
      if (goal <= event && event < end) {
        return true;
      }
    }
    return false;
  }

  private boolean search(int start, int goal) {
    for (int i = 0; i < queue.size(); i++) {
      reached[queue.getInt(i)] = 0;
      scanned[queue.getInt(i)] = 0;
    }
    queue.clear();
    reach(start);
    int goalProcess = events.processOf(goal);
    for (int head = 0; head < queue.size() && reached[goalProcess] <= goal; head++) {
      if (timeline == null && visited >= events.count() / EVENTS_PER_VISIT) {
        timeline = order.timeline();
      }
      int process = queue.getInt(head);
      int floor = Math.max(scanned[process], events.first(process));
      scanned[process] = reached[process];
      for (int event = reached[process] - 1;
          event >= floor && reached[goalProcess] <= goal && mayFollow(event, goal);
          event--) {
        visit(event);
      }
    }
    return reached[goalProcess] > goal;
  }

  private boolean mayFollow(int event, int goal) {
    return ranks[event] >= ranks[goal]
        && (timeline == null
            || timeline.since(event) >= timeline.since(goal)
                && timeline.until(event) >= timeline.until(goal));
  }

  private void visit(int event) {
    visited++;
    Edges needs = order.needs();
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      reach(needs.target(edge));
    }
  }

  private void reach(int event) {
    int process = events.processOf(event);
    if (event >= reached[process]) {
      if (reached[process] == scanned[process]) {
        queue.add(process);
      }
      reached[process] = event + 1;
    }
  }
}
