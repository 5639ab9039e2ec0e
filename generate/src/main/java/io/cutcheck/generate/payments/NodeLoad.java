package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.LogWriter;
import java.util.List;

/**
 * Simulates which nodes of the payment cluster are busy, and how long their queues are. Outside a
 * storm, no cut has more than three quarters of the nodes busy, all replicas busy, every queue
 * backed up or a whole zone stalled. In timestamp order, storm or not, nodes 0 and 1 are never busy
 * together.
 */
final class NodeLoad {
  static final int LONGEST_QUEUE = 20;
  static final int BACKED_UP = 15;
  static final int STALLED = 10;

  /** A state that every node passes through. */
  record Storm(boolean busy, int queue) {
    static final Storm NONE = new Storm(false, 0);
  }

  private final LogWriter logs;
  private final boolean[] busy;
  private final int[] queues;
  private final TokenBudget busyNodes;
  private final TokenBudget busyReplicas;
  private final TokenBudget backedUp;
  private final TokenBudget stalled;
  private Storm storm = Storm.NONE;

  NodeLoad(LogWriter logs, ClusterLayout layout) {
    this.logs = logs;
    int nodes = layout.nodes();
    busy = new boolean[nodes];
    queues = new int[nodes];
    busyNodes = new TokenBudget(nodes, _ -> 0, size -> size * 3 / 4);
    busyReplicas =
        new TokenBudget(
            nodes, node -> layout.isReplica(node) ? 0 : TokenBudget.OUTSIDE, size -> size - 1);
    backedUp = new TokenBudget(nodes, _ -> 0, size -> size - 1);
    stalled = new TokenBudget(nodes, layout::zoneOf, size -> size - 1);
  }

  List<TokenBudget> budgets() {
    return List.of(busyNodes, busyReplicas, backedUp, stalled);
  }

  boolean isBusy(int node) {
    return busy[node];
  }

  /** Sets the load in the open event, as near to what is wanted as the invariants allow. */
  void set(boolean wantsBusy, int wantedQueue) {
    int node = logs.process();
    charge(node, -1);
    busy[node] =
        wantsBusy
            && busyNodes.available(node) > 0
            && busyReplicas.available(node) > 0
            && !(node < 2 && busy[1 - node]);
    int queue = backedUp.available(node) > 0 ? wantedQueue : wantedQueue % BACKED_UP;
    queues[node] = busy[node] && stalled.available(node) == 0 ? queue % STALLED : queue;
    charge(node, 1);
    logs.set("busy", busy[node]).set("queue", queues[node]);
  }

  /** A scenario: each node in turn enters the state and leaves it, and no message orders them. */
  void playStorm(Storm storm) {
    this.storm = storm;
    rest(0);
    rest(1);
    for (int node = 0; node < busy.length; node++) {
      logs.begin(node)
          .label("retry storm")
          .set("busy", storm.busy())
          .set("queue", storm.queue())
          .end();
      rest(node);
    }
  }

  int stormEvents() {
    return 2 * busy.length + 2;
  }

  Storm storm() {
    return storm;
  }

  private void rest(int node) {
    logs.begin(node);
    set(false, 0);
    logs.end();
  }

  private void charge(int node, int sign) {
    if (busy[node]) {
      busyNodes.spend(node, sign);
      busyReplicas.spend(node, sign);
      stalled.spend(node, queues[node] >= STALLED ? sign : 0);
    }
    backedUp.spend(node, queues[node] >= BACKED_UP ? sign : 0);
  }
}
