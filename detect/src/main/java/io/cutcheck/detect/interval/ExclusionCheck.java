package io.cutcheck.detect.interval;

import io.cutcheck.detect.order.BackwardWalk;
import java.util.Optional;

/**
 * Checks that no two of some intervals hold at once, without vector clocks. Sorted by their starts,
 * intervals exclude one another exactly if each ends before the next starts. One {@link
 * BackwardWalk} shows that for two neighbours. The walks' windows are disjoint, so together they
 * cost at most one pass.
 */
public final class ExclusionCheck {
  private ExclusionCheck() {}

  /** A cut in two of the intervals at once, or empty if there is none. */
  public static Optional<int[]> cutInTwo(Intervals intervals) {
    BackwardWalk walk = new BackwardWalk(intervals.order);
    int[] sorted = intervals.byStart();
    for (int place = 1; place < sorted.length; place++) {
      int earlier = sorted[place - 1];
      int later = sorted[place];
      if (intervals.endRank(earlier) > intervals.startRank(later)
          || !walk.needs(intervals.start(later), intervals.end(earlier))) {
        return Optional.of(intervals.leastCutIn(earlier, later));
      }
    }
    return Optional.empty();
  }
}
