package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.Order;
import java.util.Arrays;

/**
 * An order as a {@link Network} with a node for each group and for each other of its {@link
 * Segments}. Nodes are numbered as the sweep meets them, so neighbours lie close in memory.
 */
final class Contraction {
  final Network network;

  /** For each arc, the edge that it stands for, or {@code ~e} for the one from e to e - 1. */
  final int[] origin;

  private final Order order;
  private final Shape shape;
  private final Segments segments;
  private final EventSet.Numbering segmentOf;
  private final int[] nodeOfSegment;

  Contraction(Order order, Shape shape, long[] weightOfEvent) {
    this.order = order;
    this.shape = shape;
    segments = new Segments(shape, weightOfEvent);
    EventSet starts = new EventSet(order.events().count());
    EventSet anchors = new EventSet(order.events().count());
    for (int segment = 0; segment < segments.count; segment++) {
      starts.add(segments.start[segment]);
      anchors.add(segments.anchor[segment]);
    }
    segmentOf = starts.numbering();
    nodeOfSegment = new int[segments.count];
    int[] swept = sweep(anchors);
    origin = new int[order.needs().count() + segments.count];
    network = link(swept, number(swept));
  }

  /** The ranks of the anchors, ascending. */
  private int[] sweep(EventSet anchors) {
    int[] ranks = new int[segments.count + 1];
    int found = 0;
    for (int rank = 0; rank < order.openCount(); rank++) {
      ranks[found] = rank;
      found += anchors.bit(order.eventAt(rank));
    }
    return ranks;
  }

  /** Numbers the nodes, and turns each rank into its segment. */
  private int number(int[] swept) {
    int nodes = 0;
    for (int i = 0; i < segments.count; i++) {
      int rank = swept[i];
      swept[i] = segmentOf.floor(order.eventAt(rank));
      nodeOfSegment[swept[i]] = nodes;
      nodes += order.endsGroup(rank) ? 1 : 0;
    }
    return nodes;
  }

  private Network link(int[] swept, int nodes) {
    Edges needs = order.needs();
    long[] weight = new long[nodes];
    int[] firstOut = new int[nodes + 1];
    int[] head = new int[origin.length];
    int[] lastTail = new int[nodes];
    Arrays.setAll(lastTail, node -> node);
    int arcs = 0;
    for (int i = 0; i < segments.count; i++) {
      int segment = swept[i];
      int node = nodeOfSegment[segment];
      int start = segments.start[segment];
      weight[node] += segments.weight[segment];
      if (start > shape.from[order.events().processOf(start)]) {
        int before = nodeOfSegment[segment - 1];
        if (lastTail[before] != node) {
          lastTail[before] = node;
          origin[arcs] = ~start;
          head[arcs++] = before;
        }
      }
      int end = needs.first(segments.anchor[segment] + 1);
      for (int edge = needs.first(start); edge < end; edge++) {
        int target = needs.target(edge);
        int other = shape.open.contains(target) ? nodeOf(target) : node;
        if (lastTail[other] != node) {
          lastTail[other] = node;
          origin[arcs] = edge;
          head[arcs++] = other;
        }
      }
      firstOut[node + 1] = arcs;
    }
    return new Network(nodes, weight, firstOut, head);
  }

  int nodeOf(int openEvent) {
    return nodeOfSegment[segmentOf.floor(openEvent)];
  }

  /** The cut that a closed set of nodes stands for. */
  int[] cutOf(boolean[] closed) {
    int[] cut = order.greatest();
    for (int process = 0; process < cut.length; process++) {
      int segment = segments.first[process];
      while (segment < segments.first[process + 1] && closed[nodeOfSegment[segment]]) {
        segment++;
      }
      if (segment < segments.first[process + 1]) {
        cut[process] = segments.start[segment] - order.events().first(process);
      }
    }
    return cut;
  }
}
