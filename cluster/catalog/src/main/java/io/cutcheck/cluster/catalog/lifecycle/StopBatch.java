package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.team.BatchEnds;

/**
 * Says that a batch's sender has given up on it, so it is never whole. Answers whether it exists.
 */
public record StopBatch(Call call, String batch) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    BatchRow old = BatchTable.BATCHES.get(tx, batch).orElse(null);
    if (old == null || old.deleted()) {
      return false;
    }
    BatchRow.Declaration said = old.declared();
    long declared = Math.max(ClusterState.positionOf(old.id()), said.runs().at());
    call.set(tx, declared, !said.stopped(), "the batch " + batch);
    var stopped = new BatchRow.Declaration(said.line(), said.base(), said.runs(), true);
    BatchRow row =
        BatchTable.put(tx, BatchLifecycle.open(tx, call, batch, old.created()).with(stopped));
    BatchEnds.await(tx, row, false);
    return true;
  }
}
