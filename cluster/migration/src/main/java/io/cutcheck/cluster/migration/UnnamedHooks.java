package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.team.Announce;
import io.cutcheck.cluster.catalog.team.HookEvent;
import io.cutcheck.cluster.catalog.team.Outbox;

/** 3.0 noted that it had announced a batch's end, but not to whom. All hooks count as told. */
final class UnnamedHooks {
  static final RowConversion CONVERSION =
      new RowConversion("announced", _ -> true, UnnamedHooks::convert);

  private UnnamedHooks() {}

  private static void convert(Transaction tx, Row row) {
    Object batchId = row.key().parts().get(1);
    if (row.key().equals(Announce.ANNOUNCED.key(batchId, HookEvent.BATCH_ENDED, ""))) {
      tx.write(row.key(), null);
      for (Outbox.Queue queue : new Outbox.Queues().read(tx)) {
        Announce.ANNOUNCED.put(tx, true, batchId, HookEvent.BATCH_ENDED, queue.hook().name());
      }
    }
  }
}
