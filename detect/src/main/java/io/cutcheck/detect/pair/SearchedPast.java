package io.cutcheck.detect.pair;

import io.cutcheck.detect.order.BackwardWalk;
import io.cutcheck.detect.order.Timeline;

/**
 * Tells which intervals have ended by searching backwards through the order, with no vector clocks.
 * What ended long ago shows on the order's timeline, and what has not ended yet shows in the ranks;
 * only the few in between need a walk. Where they are not few, this gives up.
 */
final class SearchedPast implements CausalPast {
  private final Intervals intervals;
  private final Timeline timeline;
  private final BackwardWalk walk;
  private final long mostWork;
  private long doubts;
  private int start;
  private int startRank;

  SearchedPast(Intervals intervals, long mostWork) {
    this.intervals = intervals;
    this.timeline = intervals.order.timeline();
    this.walk = new BackwardWalk(intervals.order);
    this.mostWork = mostWork;
  }

  @Override
  public boolean moveTo(int interval) {
    start = intervals.start(interval);
    startRank = intervals.startRank(interval);
    return walk.visited() + doubts <= mostWork;
  }

  @Override
  public boolean covers(int process) {
    return true;
  }

  @Override
  public boolean hasEnded(int interval) {
    return intervals.endRank(interval) <= startRank
        && (surelyEnded(interval) || walk.needs(start, intervals.end(interval)));
  }

  @Override
  public boolean surelyEnded(int interval) {
    if (intervals.endRank(interval) > startRank) {
      return false;
    }
    boolean sure = timeline.until(intervals.end(interval)) < timeline.since(start);
    doubts += sure ? 0 : 1;
    return sure;
  }
}
