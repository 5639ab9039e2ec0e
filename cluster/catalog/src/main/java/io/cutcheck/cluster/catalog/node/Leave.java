package io.cutcheck.cluster.catalog.node;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;

/** The leader has seen a session end. */
public record Leave(String node, long incarnation) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    if (NodeRow.TABLE.get(tx, node).orElse(null) instanceof NodeRow row
        && row.incarnation() == incarnation) {
      NodeRow.TABLE.put(tx, row.down(), node);
      CountAbsent.noteLeaving(tx, node);
    }
    return null;
  }
}
