package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.gate.NightTable;
import io.cutcheck.cluster.catalog.team.Announce;
import io.cutcheck.cluster.catalog.team.BatchEnds;

/** Makes and removes batches, with what the gate and the hooks keep of them. */
public final class BatchLifecycle {
  private BatchLifecycle() {}

  /** The batch to which a client sends something. It is made if need be. */
  public static BatchRow open(Transaction tx, Call call, String name, String time) {
    long block =
        call.set(tx, Tombstones.at(tx, BatchTable.BATCHES.key(name)), true, "the batch " + name);
    BatchRow batch = BatchTable.BATCHES.get(tx, name).map(BatchRow::readable).orElse(null);
    if (batch == null || batch.deleted()) {
      int kept = batch == null ? 0 : batch.counts().kept();
      if (batch != null) {
        batch.requireNoOrder();
        erase(tx, batch);
      }
      batch = BatchRow.empty(name, ClusterState.newId(tx), time, 0).plus(0, 0, 0, kept);
    }
    if (batch.declared().runs().value() != null) {
      BatchEnds.await(tx, batch, false); // A hook may have been added since it declared that.
    }
    return BatchTable.put(tx, batch.sent(block, ClusterState.clock(tx)));
  }

  /** For one that has neither members nor rejections left. */
  public static void remove(Transaction tx, BatchRow batch) {
    erase(tx, batch);
    if (batch.counts().kept() > 0) {
      BatchTable.put(tx, batch.afterDeletion());
    }
  }

  private static void erase(Transaction tx, BatchRow batch) {
    BatchTable.deleteRow(tx, batch);
    GateTable.remove(tx, batch.id());
    NightTable.detach(tx, batch.id());
    Announce.forget(tx, batch.id());
  }
}
