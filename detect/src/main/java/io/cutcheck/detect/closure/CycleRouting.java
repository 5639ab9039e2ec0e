package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Moves all the excess flow of each group of events to one event of the group. A group is strongly
 * connected, so surplus can go to that event along one breadth-first tree, and deficits be served
 * from it along another. Cost: linear.
 */
final class CycleRouting {
  /** Receives the added flow. */
  interface Sink {
    void add(int event, int needed, long amount);
  }

  private final EventOrder order;
  private final int[] groupOf;
  private final long[] excess;
  private final Sink sink;
  private final IntArrayList queue = new IntArrayList();
  private final IntArrayList parents = new IntArrayList();
  private final boolean[] seen;

  CycleRouting(EventOrder order, long[] excess, Sink sink) {
    this.order = order;
    this.excess = excess;
    this.sink = sink;
    groupOf = order.ranks();
    seen = new boolean[excess.length];
  }

  void settleAll(EventBox box) {
    for (int process = 0; process < box.processCount(); process++) {
      for (int event = box.from(process); event < box.to(process); event++) {
        int rank = groupOf[event];
        if (rank > 0 && !order.endsGroup(rank - 1) && order.eventAt(rank) == event) {
          gather(event);
          serve(event);
        }
      }
    }
  }

  private void gather(int root) {
    span(root, order.neededBy(), 1);
    for (int i = queue.size() - 1; i > 0; i--) {
      int event = queue.getInt(i);
      if (excess[event] > 0) {
        sink.add(event, parents.getInt(i), excess[event]);
        handUp(event, parents.getInt(i));
      }
    }
  }

  private void serve(int root) {
    span(root, order.needs(), -1);
    for (int i = queue.size() - 1; i > 0; i--) {
      int event = queue.getInt(i);
      sink.add(parents.getInt(i), event, -excess[event]);
      handUp(event, parents.getInt(i));
    }
  }

  private void handUp(int event, int parent) {
    excess[parent] += excess[event];
    excess[event] = 0;
  }

  /** Fills the queue with the root's group, by these edges and by steps along the processes. */
  private void span(int root, Edges edges, int step) {
    queue.clear();
    parents.clear();
    visit(root, root);
    for (int next = 0; next < queue.size(); next++) {
      int event = queue.getInt(next);
      int number = order.events().numberOf(event) + step;
      if (number >= 1 && number <= order.events().countOf(order.events().processOf(event))) {
        visit(event + step, event);
      }
      for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
        visit(edges.target(edge), event);
      }
    }
    for (int i = 0; i < queue.size(); i++) {
      seen[queue.getInt(i)] = false;
    }
  }

  private void visit(int event, int from) {
    if (groupOf[event] == groupOf[from] && !seen[event]) {
      seen[event] = true;
      queue.add(event);
      parents.add(from);
    }
  }
}
