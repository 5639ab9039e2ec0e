package io.cutcheck.detect.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The exact happened-before relation, without vector clocks for the whole run, which would take
 * gigabytes. Ranks, the {@link Timeline} and a group's clocks answer for most pairs at once. The
 * rest are close in time, so a walk back from the later event is short. A process that many walks
 * have looked for gets one column of the vector clocks instead.
 */
public final class Reachability {
  private static final int MOST_COLUMNS = 12;

  private final EventOrder order;
  private final Events events;
  private final int[] ranks;
  private final ClusterClocks clusters;
  private final Meter meter;

  /** For a process: by event, how many of that process's events it has seen. Mostly null. */
  private final int[][] columns;

  private final long[] stepsWalked;
  private int columnCount;

  /** During a walk, by process: the events below these numbers are reached, and are scanned. */
  private final int[] reached;

  private final int[] scanned;
  private final IntArrayList queue = new IntArrayList();

  public Reachability(EventOrder order, ClusterClocks clusters, Meter meter) {
    this.order = order;
    this.events = order.events();
    this.ranks = order.ranks();
    this.clusters = clusters;
    this.meter = meter;
    this.columns = new int[events.processCount()][];
    this.stepsWalked = new long[events.processCount()];
    this.reached = new int[events.processCount()];
    this.scanned = new int[events.processCount()];
  }

  /** The query's {@code before}: state 0 is before every event, and nothing is before it. */
  public boolean isBefore(int process, int state, int laterProcess, int laterState) {
    if (laterState == 0 || state == 0) {
      return laterState > 0;
    }
    if (process == laterProcess) {
      return state < laterState;
    }
    int earlier = events.event(process, state);
    int later = events.event(laterProcess, laterState);
    if (ranks[earlier] > ranks[later]) {
      return false;
    }
    if (columns[process] != null) {
      return columns[process][later] >= state;
    }
    Timeline timeline = order.timeline();
    return timeline.until(earlier) < timeline.since(later)
        || clusters.leastBeside(laterProcess, laterState, process) >= state
        || search(timeline, process, earlier, later);
  }

  private boolean search(Timeline timeline, int process, int earlier, int later) {
    long before = meter.used();
    boolean found = walkBack(timeline, earlier, later);
    stepsWalked[process] += meter.used() - before;
    if (stepsWalked[process] > 4L * events.count() && columnCount < MOST_COLUMNS) {
      columnCount++;
      columns[process] = columnOf(process);
    }
    return found;
  }

  /** Breadth first by process, leaving out every event that is too early to have seen the goal. */
  private boolean walkBack(Timeline timeline, int goal, int start) {
    for (int i = 0; i < queue.size(); i++) {
      reached[queue.getInt(i)] = 0;
      scanned[queue.getInt(i)] = 0;
    }
    queue.clear();
    reach(events.processOf(start), start);
    Edges needs = order.needs();
    int goalEnd = events.first(events.processOf(goal) + 1);
    for (int head = 0; head < queue.size(); head++) {
      int process = queue.getInt(head);
      int floor = Math.max(scanned[process], events.first(process));
      int top = reached[process];
      scanned[process] = top;
      int event = top - 1;
      for (; event >= floor && mayFollow(timeline, event, goal); event--) {
        for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
          int send = needs.target(edge);
          if (send >= goal && send < goalEnd) {
            meter.charge(4L * (top - event));
            return true;
          }
          reach(events.processOf(send), send);
        }
      }
      meter.charge(4L * (top - event));
    }
    return false;
  }

  private boolean mayFollow(Timeline timeline, int event, int goal) {
    return ranks[event] > ranks[goal]
        && timeline.since(event) >= timeline.since(goal)
        && timeline.until(event) >= timeline.until(goal);
  }

  private void reach(int process, int event) {
    if (event >= reached[process]) {
      if (reached[process] == scanned[process]) {
        queue.add(process);
      }
      reached[process] = event + 1;
    }
  }

  private int[] columnOf(int source) {
    int[] seen = new int[events.count()];
    int[] latest = new int[events.processCount()];
    Edges needs = order.needs();
    for (int rank = 0; rank < events.count(); rank++) {
      int event = order.eventAt(rank);
      int process = events.processOf(event);
      int count = process == source ? latest[process] + 1 : latest[process];
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        count = Math.max(count, seen[needs.target(edge)]);
      }
      latest[process] = seen[event] = count;
      meter.poll(2);
    }
    meter.charge(events.count());
    return seen;
  }
}
