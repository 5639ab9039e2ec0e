package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.time.Duration;
import java.util.Set;

/** How many nodes have left within that time, and have neither returned nor been drained. */
public record CountAbsent(long withinMillis) implements Query<Long> {
  /**
   * By node, the cluster's clock when it last left. 3.0 kept none, so its absent nodes all count.
   */
  private static final Table<Long> LEFT = new Table<>("node-left", Long.class);

  static void noteLeaving(Transaction tx, String node) {
    LEFT.put(tx, ClusterState.clock(tx), node);
  }

  static boolean hasLeftWithin(Rows rows, String node, Duration time) {
    return LEFT.get(rows, node)
        .filter(at -> at >= ClusterState.clock(rows) - time.toMillis())
        .isPresent();
  }

  @Override
  public Long read(Rows rows) {
    Set<String> drained = Set.copyOf(DrainList.read(rows).nodes());
    long since = ClusterState.clock(rows) - withinMillis;
    return NodeRow.TABLE
        .values(rows)
        .filter(node -> !node.up() && !drained.contains(node.id()))
        .filter(node -> LEFT.get(rows, node.id()).orElse(since) >= since)
        .count();
  }
}
