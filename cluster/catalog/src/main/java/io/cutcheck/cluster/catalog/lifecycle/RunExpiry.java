package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.ExpiredMembers;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.stream.Stream;

/** Removes the runs that are older than the retention time. Their batches keep their statuses. */
public final class RunExpiry {
  private RunExpiry() {}

  /** Keys that end in the names of the unpinned runs from before that reading of the clock. */
  public static Stream<Key> due(Rows rows, long cutoff) {
    return RunTable.BY_AGE.keysBefore(rows, RunTable.BY_AGE.key(cutoff));
  }

  /** One with an unfinished check gets as long again. */
  public static void expire(Transaction tx, String name) {
    RunRow run = RunTable.RUNS.get(tx, name).orElseThrow();
    List<CheckRow> open = CheckTable.of(tx, run.id()).filter(CheckRow::hasJob).toList();
    if (!open.isEmpty() && !run.reprieved()) {
      RunTable.put(tx, run, run.reprievedAt(ClusterState.clock(tx)));
      return;
    }
    open.forEach(check -> CheckTable.put(tx, run, check.cancelled(check.cancellation())));
    RunRemoval.remove(tx, run);
    run.batches().forEach(batch -> MemberTable.expire(tx, batch, name));
    ExpiredMembers.add(tx, run);
  }
}
