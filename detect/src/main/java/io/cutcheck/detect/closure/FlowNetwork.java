package io.cutcheck.detect.closure;

/**
 * A graph with a flow on it. An arc of unlimited capacity leads from a node to one that it needs.
 * Nodes are numbered in topological order, but for the cycles of a slice.
 *
 * <p>A node's excess is its weight plus inflow less outflow. No flow leaves a closed set, so its
 * weight is at most the sum of its excesses: <em>any</em> flow bounds every cut by {@link
 * #surplus}. The bound is met once no surplus can reach a deficit (Picard 1976).
 */
final class FlowNetwork {
  final int nodes;
  final long[] excess;

  /** The arcs that leave node {@code v} are {@code firstOut[v]} up to {@code firstOut[v + 1]}. */
  final int[] firstOut;

  final int[] head;
  final long[] flow;

  /** Those that enter it are in the slots {@code firstIn[v]} up to {@code firstIn[v + 1]}. */
  final int[] firstIn;

  final int[] inArc;
  final int[] inTail;

  FlowNetwork(int nodes, long[] weight, int[] firstOut, int[] head) {
    int arcs = firstOut[nodes];
    this.nodes = nodes;
    this.excess = weight;
    this.firstOut = firstOut;
    this.head = head;
    flow = new long[arcs];
    firstIn = new int[nodes + 1];
    inArc = new int[arcs];
    inTail = new int[arcs];
    for (int arc = 0; arc < arcs; arc++) {
      firstIn[head[arc]]++;
    }
    for (int node = 0; node < nodes; node++) {
      firstIn[node + 1] += firstIn[node];
    }
    for (int node = nodes - 1; node >= 0; node--) {
      for (int arc = firstOut[node]; arc < firstOut[node + 1]; arc++) {
        int slot = --firstIn[head[arc]];
        inArc[slot] = arc;
        inTail[slot] = node;
      }
    }
  }

  /** The sum of all positive excesses. */
  long surplus() {
    long sum = 0;
    for (int node = 0; node < nodes; node++) {
      sum += Math.max(0, excess[node]);
    }
    return sum;
  }

  /** The nodes that surplus can reach. Under a maximum flow: the least heaviest closed set. */
  boolean[] reachOfSurplus() {
    boolean[] reached = new boolean[nodes];
    int[] queue = new int[nodes];
    int size = 0;
    for (int node = 0; node < nodes; node++) {
      if (excess[node] > 0) {
        reached[node] = true;
        queue[size++] = node;
      }
    }
    for (int next = 0; next < size; next++) {
      int node = queue[next];
      for (int arc = firstOut[node]; arc < firstOut[node + 1]; arc++) {
        if (!reached[head[arc]]) {
          reached[head[arc]] = true;
          queue[size++] = head[arc];
        }
      }
      for (int slot = firstIn[node]; slot < firstIn[node + 1]; slot++) {
        if (!reached[inTail[slot]] && flow[inArc[slot]] > 0) {
          reached[inTail[slot]] = true;
          queue[size++] = inTail[slot];
        }
      }
    }
    return reached;
  }
}
