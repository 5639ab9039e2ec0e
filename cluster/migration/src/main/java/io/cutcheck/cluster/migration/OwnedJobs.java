package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import java.util.List;

/** Before 4.0 each job lay in the queue of an owner. */
final class OwnedJobs {
  /** Moves them to the one queue, and drops what only owners needed. */
  static final List<RowConversion> CONVERSIONS =
      List.of(
          new RowConversion("job", _ -> true, OwnedJobs::convert),
          new RowConversion("job-count", _ -> true, (tx, row) -> tx.write(row.key(), null)),
          new RowConversion("job-orphans", _ -> true, (tx, row) -> tx.write(row.key(), null)));

  private OwnedJobs() {}

  /** A job that has lacked memory begins afresh, since it will now go to a node that it fits. */
  private static void convert(Transaction tx, Row row) {
    tx.write(row.key(), null);
    CheckId id = CatalogCodec.read(row.value(), CheckTable.Job.class).check();
    if (CheckTable.get(tx, id).filter(CheckRow::hasJob).orElse(null) instanceof CheckRow check) {
      JobClaim old = check.claim();
      JobClaim claim =
          (old.lackedMemory() ? old.withAttempts(0, null) : old)
              .queued(check.wishes().firstAsker(), old.since());
      CheckTable.CHECKS.put(tx, check.with(claim), id.runId(), id.name());
      CheckTable.moveJob(tx, id, null, claim);
    }
  }
}
