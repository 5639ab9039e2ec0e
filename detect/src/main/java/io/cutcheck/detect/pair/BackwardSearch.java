package io.cutcheck.detect.pair;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Tells whether one event needs another, by a breadth-first search backwards from it. The walk
 * stays between the two in the topological order, and ends at once where a message joins them
 * directly.
 */
final class BackwardSearch {
  private final Events events;
  private final Edges needs;
  private final int[] ranks;
  private final long[] seen;
  private final IntArrayList queue = new IntArrayList();
  private long steps;

  BackwardSearch(EventOrder order) {
    this.events = order.events();
    this.needs = order.needs();
    this.ranks = order.ranks();
    this.seen = new long[events.count() / Long.SIZE + 1];
  }

  /** How many events all walks so far have visited. */
  long steps() {
    return steps;
  }

  /** Both events are open. */
  boolean needs(int event, int earlier) {
    int process = events.processOf(earlier);
    int lowestRank = ranks[earlier];
    boolean found = false;
    visit(event, lowestRank);
    for (int next = 0; next < queue.size() && !found; next++) {
      int at = queue.getInt(next);
      found = events.processOf(at) == process; // it ranks no lower, so it is no earlier there
      for (int edge = needs.first(at); edge < needs.first(at + 1); edge++) {
        visit(needs.target(edge), lowestRank);
      }
      if (events.numberOf(at) > 1) {
        visit(at - 1, lowestRank);
      }
    }
    for (int next = 0; next < queue.size(); next++) {
      seen[queue.getInt(next) >> 6] = 0;
    }
    steps += queue.size();
    queue.clear();
    return found;
  }

  private void visit(int event, int lowestRank) {
    if (ranks[event] >= lowestRank && (seen[event >> 6] & 1L << event) == 0) {
      seen[event >> 6] |= 1L << event;
      queue.add(event);
    }
  }
}
