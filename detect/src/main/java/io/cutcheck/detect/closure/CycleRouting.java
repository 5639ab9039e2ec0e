package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;

/**
 * Adds flow within each group until one of its events has all its excess. A group is strongly
 * connected, so surplus can go to that event along one breadth-first tree, and deficits be served
 * from it along another. Cost: linear.
 */
final class CycleRouting {
  private static final int ALONG_PROCESS = -1;

  private final EventOrder order;
  private final int[] groupOf;
  private final long[] excess;
  private final long[] alongEdge;
  private final int[] queue;
  private final int[] parent;
  private final int[] edgeFromParent;
  private final RankedBitSet gathered;
  private final RankedBitSet served;
  private int size;

  CycleRouting(EventOrder order, long[] excess, long[] alongEdge) {
    this.order = order;
    this.excess = excess;
    this.alongEdge = alongEdge;
    groupOf = order.ranks();
    queue = new int[order.openCount()];
    parent = new int[excess.length];
    edgeFromParent = new int[excess.length];
    gathered = new RankedBitSet(excess.length);
    served = new RankedBitSet(excess.length);
  }

  void settleAll() {
    for (int rank = 1; rank < order.openCount(); rank++) {
      if (order.endsGroup(rank) && !order.endsGroup(rank - 1)) {
        gather(order.eventAt(rank));
        serve(order.eventAt(rank));
      }
    }
  }

  private void gather(int root) {
    span(root, order.neededBy(), 1, gathered);
    for (int i = size - 1; i > 0; i--) {
      int event = queue[i];
      if (excess[event] > 0) {
        handUp(event, edgeBetween(event, parent[event]));
      }
    }
  }

  private void serve(int root) {
    span(root, order.needs(), -1, served);
    for (int i = size - 1; i > 0; i--) {
      handUp(queue[i], edgeFromParent[queue[i]]);
    }
  }

  private void handUp(int event, int edge) {
    if (edge != ALONG_PROCESS) {
      alongEdge[edge] += Math.abs(excess[event]);
    }
    excess[parent[event]] += excess[event];
    excess[event] = 0;
  }

  /** Fills the queue with the root's group, by these edges and by steps along the processes. */
  private void span(int root, Edges edges, int step, RankedBitSet seen) {
    seen.add(root);
    queue[0] = root;
    size = 1;
    for (int next = 0; next < size; next++) {
      int event = queue[next];
      int number = order.events().numberOf(event) + step;
      if (number >= 1 && number <= order.events().countOf(order.events().processOf(event))) {
        visit(event + step, event, ALONG_PROCESS, seen);
      }
      for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
        visit(edges.target(edge), event, edge, seen);
      }
    }
  }

  private void visit(int event, int from, int edge, RankedBitSet seen) {
    if (groupOf[event] == groupOf[from] && seen.bit(event) == 0) {
      seen.add(event);
      parent[event] = from;
      edgeFromParent[event] = edge;
      queue[size++] = event;
    }
  }

  private int edgeBetween(int event, int target) {
    Edges needs = order.needs();
    for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
      if (needs.target(edge) == target) {
        return edge;
      }
    }
    return ALONG_PROCESS;
  }
}
