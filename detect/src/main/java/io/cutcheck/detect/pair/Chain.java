package io.cutcheck.detect.pair;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.Order;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Optional;

/**
 * Mutual exclusion without clocks. Sorted by their starts, intervals exclude one another exactly if
 * each ends before the next starts. One backward walk shows that for two neighbours, and it stays
 * between the end and the start in the topological order. Those windows are disjoint, so all walks
 * together cost at most one pass, and next to nothing where a message hands over directly.
 */
public final class Chain {
  private final Events events;
  private final Edges needs;
  private final int[] ranks;
  private final BitSet seen = new BitSet();
  private final IntArrayList queue = new IntArrayList();

  private Chain(Order order) {
    this.events = order.events();
    this.needs = order.needs();
    this.ranks = order.ranks();
  }

  /** A cut in two of the intervals at once, or empty if there is none. */
  public static Optional<int[]> cutInTwo(Intervals intervals) {
    Chain chain = new Chain(intervals.order);
    int[] sorted = intervals.byStart();
    for (int place = 1; place < sorted.length; place++) {
      int earlier = sorted[place - 1];
      int later = sorted[place];
      if (intervals.endRank(earlier) > intervals.startRank(later)
          || !chain.reaches(intervals.start(later), intervals.endRank(earlier))) {
        return Optional.of(intervals.leastCutIn(earlier, later));
      }
    }
    return Optional.empty();
  }

  /** Whether the event needs the group that ends at this rank. */
  private boolean reaches(int from, int rank) {
    queue.clear();
    visit(from, rank);
    for (int next = 0; next < queue.size(); next++) {
      int event = queue.getInt(next);
      if (ranks[event] == rank) {
        return true;
      }
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        visit(needs.target(edge), rank);
      }
      if (events.numberOf(event) > 1) {
        visit(event - 1, rank);
      }
    }
    return false;
  }

  private void visit(int event, int lowestRank) {
    if (ranks[event] >= lowestRank && !seen.get(event)) {
      seen.set(event);
      queue.add(event);
    }
  }
}
