package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.Order;

/**
 * Undoes a {@link Contraction} for a flow, without raising its bound. Each arc's flow goes to the
 * edge that it stands for. Then surplus rolls back within each segment, and within each group it is
 * gathered at one event and handed out to the deficits from there. Cost: linear.
 */
final class Expansion {
  private final Order order;
  private final Shape shape;
  private final Contraction contraction;
  private final long[] excess;
  private final long[] toPredecessor;
  private final long[] alongEdge;

  private Expansion(Order order, Shape shape, Contraction contraction, long[] weightOfEvent) {
    this.order = order;
    this.shape = shape;
    this.contraction = contraction;
    excess = weightOfEvent.clone();
    toPredecessor = new long[excess.length];
    alongEdge = new long[order.needs().count()];
  }

  static Flow of(Order order, Shape shape, Contraction contraction, long[] weightOfEvent) {
    Expansion expansion = new Expansion(order, shape, contraction, weightOfEvent);
    expansion.placeArcs();
    expansion.settleSegments();
    expansion.settleGroups();
    return new Flow(expansion.toPredecessor, expansion.alongEdge);
  }

  private void placeArcs() {
    long[] flow = contraction.network.flow;
    for (int arc = 0; arc < flow.length; arc++) {
      int origin = contraction.origin[arc];
      if (origin < 0) {
        send(~origin, origin, flow[arc]);
      } else {
        alongEdge[origin] = flow[arc];
      }
    }
    Edges needs = order.needs();
    for (int event = 0; event < excess.length; event++) {
      for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
        excess[event] -= alongEdge[edge];
        excess[needs.target(edge)] += alongEdge[edge];
      }
    }
  }

  private void settleSegments() {
    for (int process = 0; process < shape.from.length; process++) {
      for (int event = shape.to[process] - 1; event > shape.from[process]; event--) {
        if (excess[event] > 0 && !shape.grouped.contains(event) && together(event, event - 1)) {
          send(event, ~event, excess[event]);
        }
      }
    }
  }

  private void settleGroups() {
    Tree tree = null;
    int first = 0;
    for (int rank = 0; rank < order.openCount(); rank++) {
      if (order.endsGroup(rank)) {
        if (rank > first) {
          tree = tree == null ? new Tree() : tree;
          tree.gather(order.eventAt(rank));
          tree.handOut(order.eventAt(rank));
        }
        first = rank + 1;
      }
    }
  }

  private boolean together(int event, int other) {
    return shape.open.contains(other) && contraction.nodeOf(event) == contraction.nodeOf(other);
  }

  /** Moves flow along an edge of the event, or for {@code ~event} to its predecessor. */
  private void send(int event, int edge, long amount) {
    excess[event] -= amount;
    if (edge < 0) {
      toPredecessor[event] += amount;
      excess[event - 1] += amount;
    } else {
      alongEdge[edge] += amount;
      excess[order.needs().target(edge)] += amount;
    }
  }

  /** Breadth-first trees over one group, towards its root and away from it. */
  private final class Tree {
    private final int[] queue = new int[order.openCount()];
    private final int[] parent = new int[excess.length];
    private final EventSet gathered = new EventSet(excess.length);
    private final EventSet served = new EventSet(excess.length);
    private final long[] carried = new long[excess.length];
    private int size;

    void gather(int root) {
      span(root, order.neededBy(), 1, gathered);
      for (int i = size - 1; i > 0; i--) {
        int event = queue[i];
        if (excess[event] > 0) {
          send(event, edgeBetween(event, parent[event]), excess[event]);
        }
      }
    }

    void handOut(int root) {
      span(root, order.needs(), -1, served);
      for (int i = size - 1; i > 0; i--) {
        carried[queue[i]] -= excess[queue[i]];
        carried[parent[queue[i]]] += carried[queue[i]];
      }
      Edges needs = order.needs();
      for (int i = 0; i < size; i++) {
        int event = queue[i];
        if (hasNeighbour(event, -1)) {
          serve(event, ~event, event - 1);
        }
        for (int edge = needs.first(event); edge < needs.first(event + 1); edge++) {
          serve(event, edge, needs.target(edge));
        }
      }
    }

    private void serve(int event, int edge, int child) {
      if (together(event, child) && parent[child] == event) {
        send(event, edge, carried[child]);
        carried[child] = 0;
      }
    }

    private void span(int root, Edges edges, int step, EventSet seen) {
      size = 0;
      visit(root, -1, seen);
      for (int next = 0; next < size; next++) {
        int event = queue[next];
        if (hasNeighbour(event, step) && together(event, event + step)) {
          visit(event + step, event, seen);
        }
        for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
          if (together(event, edges.target(edge))) {
            visit(edges.target(edge), event, seen);
          }
        }
      }
    }

    private boolean hasNeighbour(int event, int step) {
      int process = order.events().processOf(event);
      return event + step >= shape.from[process] && event + step < shape.to[process];
    }

    private void visit(int event, int from, EventSet seen) {
      if (!seen.contains(event)) {
        seen.add(event);
        parent[event] = from;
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
      return ~event;
    }
  }
}
