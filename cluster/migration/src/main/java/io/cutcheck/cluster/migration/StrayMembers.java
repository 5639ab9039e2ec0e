package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.lifecycle.RunRemoval;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * 3.0 could remove a batch around a run that had joined during its deletion. Such a run still
 * listed the batch, and could never be removed.
 */
final class StrayMembers {
  /** How far 3.1 had come with the same work. */
  private static final Counter PROGRESS = new Counter("stray-members");

  /** Frees those runs. */
  static final RowConversion CONVERSION =
      new RowConversion(
          "member", rows -> PROGRESS.get(rows) != Long.MAX_VALUE, StrayMembers::convert);

  private StrayMembers() {}

  private static void convert(Transaction tx, Row member) {
    long batchId = (Long) member.key().parts().get(1);
    if (!isInBeing(tx, batchId)) {
      remove(tx, batchId, CatalogCodec.read(member.value(), MemberRow.class));
    }
  }

  private static boolean isInBeing(Rows rows, long batchId) {
    return BatchTable.BY_ID
        .get(rows, batchId)
        .filter(name -> !BatchTable.require(rows, name).deleted())
        .isPresent();
  }

  private static void remove(Transaction tx, long batchId, MemberRow stray) {
    BatchTable.BY_ID
        .get(tx, batchId)
        .ifPresentOrElse(
            deleted -> MemberTable.remove(tx, deleted, stray.run()),
            () -> MemberTable.erase(tx, batchId, stray));
    Supplier<Optional<RunRow>> run = () -> RunTable.find(tx, stray.run(), stray.runId());
    for (String batch : run.get().map(RunRow::batches).orElse(List.of())) {
      if (!lists(tx, batch, stray.run())) {
        RunRemoval.leave(tx, run.get().orElseThrow(), batch);
      }
    }
  }

  private static boolean lists(Rows rows, String batch, String run) {
    return KeptRuns.KEPT.has(rows, batch, run)
        || BatchTable.BATCHES
            .get(rows, batch)
            .filter(it -> MemberTable.MEMBERS.has(rows, it.id(), run))
            .isPresent();
  }
}
