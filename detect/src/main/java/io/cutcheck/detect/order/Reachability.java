package io.cutcheck.detect.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;

/**
 * The exact happened-before relation, without vector clocks for the whole run, which would take
 * gigabytes. Ranks, the {@link Timeline} and a group's clocks answer for most pairs at once. The
 * rest are close in time, so a walk back from the later event is short. A process that many walks
 * have looked for gets one column of the vector clocks instead.
 */
public final class Reachability {
  private static final int STEPS_PER_VISIT = 4;

  private final Events events;
  private final int[] ranks;
  private final ClusterClocks clusters;
  private final Meter meter;
  private final BackwardWalk walk;
  private final ClockColumns columns;

  /** By process, how many events the walks that looked for it have visited. */
  private final long[] visited;

  public Reachability(EventOrder order, ClusterClocks clusters, Meter meter) {
    this.events = order.events();
    this.ranks = order.ranks();
    this.clusters = clusters;
    this.meter = meter;
    this.walk = new BackwardWalk(order);
    this.columns = new ClockColumns(order, meter);
    this.visited = new long[events.processCount()];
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
    return walk.surelyNeeds(later, earlier)
        || clusters
                .worth(STEPS_PER_VISIT * walk.visited())
                .leastBeside(laterProcess, laterState, process)
            >= state
        || search(process, state, laterProcess, laterState);
  }

  private boolean search(int process, int state, int laterProcess, int laterState) {
    if (columns.has(process) || visited[process] > events.count()) {
      visited[process] = 0;
      return columns.lastBefore(process, laterProcess, laterState) >= state;
    }
    long before = walk.visited();
    boolean found =
        walk.needs(events.event(laterProcess, laterState), events.event(process, state));
    visited[process] += walk.visited() - before;
    meter.charge(STEPS_PER_VISIT * (1 + walk.visited() - before));
    return found;
  }
}
