package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.RadixSort;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.trace.Events;
import java.util.Arrays;

/**
 * The {@link FlowNetwork} with a node for each of a box's {@link Segments}. Nodes are numbered by
 * rank, so that neighbours lie close in memory. Each has an arc to the one before it on its
 * process, and one for each <em>link</em>: an edge that brings it later news of another process
 * than it had.
 */
final class Contraction {
  final FlowNetwork network;

  private final Segments segments;
  private final EventBox box;
  private final Events events;
  private final Edges needs;
  private final int[] nodeOf;

  // The links, in the order of the segments that they leave: their edges and the segments needed.
  private final int[] firstLink;
  private final int[] linkEdge;
  private final int[] linkHead;

  Contraction(Segments segments) {
    this.segments = segments;
    box = segments.box;
    events = box.order.events();
    needs = box.order.needs();
    nodeOf = new int[segments.count];
    firstLink = new int[segments.count + 1];
    linkEdge = new int[box.edgeCount()];
    linkHead = new int[linkEdge.length];
    RankedBitSet.Numbering segmentAt = segmentsByPlace();
    int[] latestLink = new int[box.from.length];
    Arrays.fill(latestLink, -1);
    for (int process = 0; process < box.from.length; process++) {
      addLinks(process, segmentAt, latestLink);
    }
    network = numberedByRank();
  }

  /** The cut that a closed set of nodes stands for. */
  int[] cutOf(boolean[] closed) {
    int[] cut = new int[box.from.length];
    for (int process = 0; process < cut.length; process++) {
      int segment = segments.first[process];
      while (segment < segments.first[process + 1] && closed[nodeOf[segment]]) {
        segment++;
      }
      int end = segment < segments.first[process + 1] ? segments.start[segment] : box.to[process];
      cut[process] = end - events.first(process);
    }
    return cut;
  }

  /**
   * The network's flow, on the edges that its links stand for. Flow along a process is left out:
   * the checker lets each process take its best state instead.
   */
  Flow flow() {
    int[] from = new int[firstLink[segments.count]];
    int[] to = new int[from.length];
    long[] amounts = new long[from.length];
    int used = 0;
    for (int segment = 0; segment < segments.count; segment++) {
      int arc = network.firstOut[nodeOf[segment]];
      for (int link = firstLink[segment]; link < firstLink[segment + 1]; link++, arc++) {
        if (network.flow[arc] > 0) {
          from[used] = needs.source(linkEdge[link], segments.anchor[segment]);
          to[used] = needs.target(linkEdge[link]);
          amounts[used++] = network.flow[arc];
        }
      }
    }
    return new Flow(
        Arrays.copyOf(from, used), Arrays.copyOf(to, used), Arrays.copyOf(amounts, used));
  }

  private RankedBitSet.Numbering segmentsByPlace() {
    RankedBitSet starts = new RankedBitSet(box.size);
    for (int process = 0; process < box.from.length; process++) {
      for (int at = segments.first[process]; at < segments.first[process + 1]; at++) {
        starts.add(segments.start[at] + box.shift[process]);
      }
    }
    return starts.numbering();
  }

  /** For each other process, {@code latestLink} has the last link that leads there. */
  private void addLinks(int process, RankedBitSet.Numbering segmentAt, int[] latestLink) {
    int firstOfProcess = firstLink[segments.first[process]];
    int links = firstOfProcess;
    int edge = needs.first(box.from[process]);
    for (int segment = segments.first[process]; segment < segments.first[process + 1]; segment++) {
      for (int end = needs.first(segments.anchor[segment] + 1); edge < end; edge++) {
        int target = needs.target(edge);
        int sender = events.processOf(target);
        if (sender == process || target < box.from[sender]) {
          continue;
        }
        int head = segmentAt.floor(target + box.shift[sender]);
        int link = latestLink[sender];
        if (head > (link >= firstOfProcess ? linkHead[link] : segments.first[sender] - 1)) {
          link = link >= firstLink[segment] ? link : links++;
          latestLink[sender] = link;
          linkEdge[link] = edge;
          linkHead[link] = head;
        }
      }
      firstLink[segment + 1] = links;
    }
  }

  private FlowNetwork numberedByRank() {
    int[] ranks = box.order.ranks();
    long[] keys = new long[segments.count];
    long least = Integer.MAX_VALUE;
    long greatest = 0;
    for (int segment = 0; segment < keys.length; segment++) {
      keys[segment] = ranks[segments.anchor[segment]];
      least = Math.min(least, keys[segment]);
      greatest = Math.max(greatest, keys[segment]);
    }
    for (int segment = 0; segment < keys.length; segment++) {
      keys[segment] = keys[segment] - least << Integer.SIZE | segment;
    }
    int[] byRank = RadixSort.lowHalvesByHigh(keys, (int) (greatest - least));
    for (int node = 0; node < byRank.length; node++) {
      nodeOf[byRank[node]] = node;
    }
    long[] weight = new long[byRank.length];
    int[] firstOut = new int[byRank.length + 1];
    int[] head = new int[firstLink[segments.count] + segments.count];
    int arcs = 0;
    for (int node = 0; node < byRank.length; node++) {
      int segment = byRank[node];
      for (int link = firstLink[segment]; link < firstLink[segment + 1]; link++) {
        head[arcs++] = nodeOf[linkHead[link]];
      }
      if (segment > segments.first[events.processOf(segments.start[segment])]) {
        head[arcs++] = nodeOf[segment - 1];
      }
      weight[node] = segments.weight[segment];
      firstOut[node + 1] = arcs;
    }
    return new FlowNetwork(byRank.length, weight, firstOut, head);
  }
}
