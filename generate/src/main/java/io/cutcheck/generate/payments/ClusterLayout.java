package io.cutcheck.generate.payments;

/**
 * The role and zone of each node, and the limit on credits in flight. The first quarter of the
 * nodes are replicas, and node 0 leads them; nodes take the zones in turn.
 */
record ClusterLayout(int nodes, int creditLimit) {
  static final int LEADER = 0;

  int replicas() {
    return Math.max(2, nodes / 4);
  }

  boolean isReplica(int node) {
    return node < replicas();
  }

  int zones() {
    return Math.min(4, nodes);
  }

  int zoneOf(int node) {
    return node % zones();
  }

  static char zoneName(int zone) {
    return (char) ('a' + zone);
  }
}
