package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.ExpiredMembers;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;

/** Takes a run out of a batch, or out of the catalog with all that belongs to it. */
public final class RunRemoval {
  private RunRemoval() {}

  /** For a run whose member there has gone. */
  public static void leave(Transaction tx, RunRow run, String batch) {
    CheckTable.forget(tx, run, batch);
    RunTable.put(
        tx, run, run.withBatches(run.batches().stream().filter(it -> !it.equals(batch)).toList()));
  }

  /** Deletes the run for a client, so that it leaves no trace in its batches. */
  public static void delete(Transaction tx, RunRow run) {
    deleteFrom(tx, run.batches(), run.name());
    String twin = RunTable.restoredName(run.facts().tar());
    if (RebuildDoubt.raisedAt(tx) > 0 && !RunTable.RUNS.has(tx, twin)) {
      // A node may yet look through its store.
      Tombstones.note(tx, RunTable.RUNS.key(twin));
    }
    remove(tx, run);
  }

  static void deleteFrom(Transaction tx, List<String> batches, String run) {
    for (String batch : batches) {
      MemberTable.remove(tx, batch, run);
      Rejections.forgetLoss(tx, batch, run);
    }
    Tombstones.note(tx, RunTable.RUNS.key(run));
  }

  static void remove(Transaction tx, RunRow run) {
    ExpiredMembers.forget(tx, run.name());
    RejectedRuns.replace(tx, run.name());
    erase(tx, run);
  }

  /** As if it had never come. Its members are the caller's concern. */
  public static void erase(Transaction tx, RunRow run) {
    CheckTable.removeAll(tx, run);
    Checkpoints.removeAll(tx, run.id());
    PassedRunExpiry.forget(tx, run);
    RunTable.deleteRow(tx, run);
  }
}
