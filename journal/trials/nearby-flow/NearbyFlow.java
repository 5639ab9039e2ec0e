package io.cutcheck.detect.closure;

import io.cutcheck.query.meter.Meter;

/**
 * A first flow, by short augmenting paths: each surplus in turn takes from the nearest deficits.
 * Where one counter follows another, a rise is mostly paid for by the fall that has just caused it,
 * and nothing is left for {@link Pseudoflow}. Cost: a few visits for each node.
 */
final class NearbyFlow {
  /** In each round, the most nodes that one search visits. */
  private static final int[] REACHES =
      java.util.Arrays.stream(System.getProperty("reach", "32,1024").split(","))
          .mapToInt(Integer::parseInt)
          .toArray();

  private static final int VISITS_PER_NODE = Integer.getInteger("visits", 6);

  private final FlowNetwork network;

  /** By node, the number of the last search that has reached it. */
  private final int[] reachedIn;

  // The search, breadth first: each node, the arc to it (its complement if that was taken against
  // its direction), and the place of the node before.
  private final int[] nodes;
  private final int[] arcs;
  private final int[] parents;
  private int size;
  private int search;
  private long visits;
  private long surplus;

  private NearbyFlow(FlowNetwork network) {
    this.network = network;
    this.reachedIn = new int[network.nodes];
    this.nodes = new int[Math.min(network.nodes, REACHES[REACHES.length - 1])];
    this.arcs = new int[nodes.length];
    this.parents = new int[nodes.length];
    this.surplus = network.surplus();
  }

  /** Adds to the network's flow, and says whether the surplus is now below the bound. */
  static boolean lowers(FlowNetwork network, long bound, Meter meter) {
    NearbyFlow flow = new NearbyFlow(network);
    for (int reach : REACHES) {
      flow.drainAll(reach, bound);
      meter.charge(flow.visits);
    }
    return flow.surplus < bound;
  }

  /** Gives up as soon as the searches prove long. */
  private void drainAll(int reach, long bound) {
    visits = 0;
    for (int node = 0; node < network.nodes && surplus >= bound; node++) {
      for (boolean sent = true; sent && network.excess[node] > 0; visits += size) {
        if (visits > VISITS_PER_NODE * ((long) node + reach)) {
          return;
        }
        long before = surplus;
        drain(node, reach);
        sent = surplus < before;
      }
    }
  }

  private void drain(int source, int reach) {
    reachedIn[source] = ++search;
    nodes[0] = source;
    size = 1;
    for (int next = 0; next < size; next++) {
      int node = nodes[next];
      for (int arc = network.firstOut[node]; arc < network.firstOut[node + 1]; arc++) {
        if (visit(network.head[arc], arc, next) || size == reach) {
          return;
        }
      }
      for (int slot = network.firstIn[node]; slot < network.firstIn[node + 1]; slot++) {
        int arc = network.inArc[slot];
        if (network.flow[arc] > 0 && (visit(network.inTail[slot], ~arc, next) || size == reach)) {
          return;
        }
      }
    }
  }

  /** Whether that has taken the last of the surplus. */
  private boolean visit(int node, int arc, int parent) {
    if (reachedIn[node] == search) {
      return false;
    }
    reachedIn[node] = search;
    nodes[size] = node;
    arcs[size] = arc;
    parents[size++] = parent;
    return network.excess[node] < 0 && sendTo(size - 1);
  }

  private boolean sendTo(int last) {
    long[] flow = network.flow;
    long amount = Math.min(network.excess[nodes[0]], -network.excess[nodes[last]]);
    for (int place = last; place > 0; place = parents[place]) {
      amount = arcs[place] < 0 ? Math.min(amount, flow[~arcs[place]]) : amount;
    }
    for (int place = last; place > 0; place = parents[place]) {
      flow[Math.max(arcs[place], ~arcs[place])] += arcs[place] < 0 ? -amount : amount;
      visits++;
    }
    surplus -= amount;
    network.excess[nodes[last]] += amount;
    network.excess[nodes[0]] -= amount;
    return network.excess[nodes[0]] == 0;
  }
}
