package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.trace.Events;
import java.util.Arrays;

/**
 * Builds the {@link FlowNetwork} of a box, with a node for each group and for each other of its
 * {@link Segments}. Nodes are numbered by rank, so that neighbours lie close in memory.
 */
final class Contraction {
  final FlowNetwork network;

  /** For each arc, the edge that it stands for, or -1 for a step back along a process. */
  final int[] origin;

  /** For each arc, the event that its edge leaves. */
  final int[] source;

  private final EventBox box;
  private final Events events;
  private final int[] firstSegment;
  private final int[] segmentStart;
  private final RankedBitSet.Numbering segmentOf;
  private final int[] nodeOfSegment;

  Contraction(EventBox box, long[] weightOfEvent) {
    this.box = box;
    events = box.order().events();
    Segments segments = new Segments(box, weightOfEvent);
    firstSegment = segments.first;
    segmentStart = segments.start;
    int[] rankOf = box.order().ranks();
    RankedBitSet starts = new RankedBitSet(events.count());
    RankedBitSet ranks = new RankedBitSet(box.order().openCount());
    for (int segment = 0; segment < segments.count; segment++) {
      starts.add(segments.start[segment]);
      ranks.add(rankOf[segments.anchor[segment]]);
    }
    segmentOf = starts.numbering();
    RankedBitSet.Numbering nodeOfRank = ranks.numbering();
    nodeOfSegment = new int[segments.count];
    Arrays.setAll(nodeOfSegment, segment -> nodeOfRank.floor(rankOf[segments.anchor[segment]]));
    origin = new int[edgeCount() + segments.count];
    source = new int[origin.length];
    network = link(segments, nodeOfRank.count());
  }

  int nodeOf(int eventInBox) {
    return nodeOfSegment[segmentOf.floor(eventInBox)];
  }

  /** The cut that a closed set of nodes stands for. */
  int[] cutOf(boolean[] closed) {
    int[] cut = new int[box.processCount()];
    for (int process = 0; process < cut.length; process++) {
      int segment = firstSegment[process];
      while (segment < firstSegment[process + 1] && closed[nodeOfSegment[segment]]) {
        segment++;
      }
      int end = segment < firstSegment[process + 1] ? segmentStart[segment] : box.to(process);
      cut[process] = end - events.first(process);
    }
    return cut;
  }

  private int edgeCount() {
    Edges needs = box.order().needs();
    int count = 0;
    for (int process = 0; process < box.processCount(); process++) {
      count += needs.first(box.to(process)) - needs.first(box.from(process));
    }
    return count;
  }

  private int[] segmentsByNode(int nodes) {
    int[] next = new int[nodes + 1];
    for (int node : nodeOfSegment) {
      next[node + 1]++;
    }
    for (int node = 0; node < nodes; node++) {
      next[node + 1] += next[node];
    }
    int[] sorted = new int[nodeOfSegment.length];
    for (int segment = 0; segment < sorted.length; segment++) {
      sorted[next[nodeOfSegment[segment]]++] = segment;
    }
    return sorted;
  }

  private FlowNetwork link(Segments segments, int nodes) {
    Edges needs = box.order().needs();
    long[] weight = new long[nodes];
    int[] firstOut = new int[nodes + 1];
    int[] head = new int[origin.length];
    int[] lastTail = new int[nodes]; // Keeps out loops and parallel arcs.
    int arcs = 0;
    for (int segment : segmentsByNode(nodes)) {
      int node = nodeOfSegment[segment];
      int start = segments.start[segment];
      weight[node] += segments.weight[segment];
      lastTail[node] = node;
      int before = start > box.from(events.processOf(start)) ? nodeOfSegment[segment - 1] : node;
      if (lastTail[before] != node) {
        lastTail[before] = node;
        origin[arcs] = -1;
        source[arcs] = start;
        head[arcs++] = before;
      }
      int end = needs.first(segments.anchor[segment] + 1);
      for (int edge = needs.first(start), event = start; edge < end; edge++) {
        while (needs.first(event + 1) <= edge) {
          event++;
        }
        int target = needs.target(edge);
        int other = box.holdsNeeded(target) ? nodeOf(target) : node;
        if (lastTail[other] != node) {
          lastTail[other] = node;
          origin[arcs] = edge;
          source[arcs] = event;
          head[arcs++] = other;
        }
      }
      firstOut[node + 1] = arcs;
    }
    return new FlowNetwork(nodes, weight, firstOut, head);
  }
}
