package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.OrphanedJobs;

/** The leader has seen a member, or that its row is out of date. */
public record Join(NodeRow node) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    NodeRow.TABLE.put(tx, node, node.id());
    OrphanedJobs.retryUnowned(tx);
    return null;
  }
}
