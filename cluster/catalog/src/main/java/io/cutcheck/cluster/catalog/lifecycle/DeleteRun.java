package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.ExpiredMembers;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.time.Instant;
import java.util.List;

/** Removes a run with its verdicts, pinned or expired or not. Answers whether there was one. */
public record DeleteRun(Call call, String run) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    RunRow old = RunTable.RUNS.get(tx, run).orElse(null);
    List<String> expiredIn = old == null ? ExpiredMembers.batchesOf(tx, run) : List.of();
    boolean exists = old != null || !expiredIn.isEmpty();
    long rejected = call.undated() ? 0 : RejectedRuns.lastSet(tx, run);
    // After a forced rebuild the run may yet be found in the store, which this would prevent.
    call.replace(
        tx,
        Math.max(rejected, old == null ? ExpiredMembers.lastSet(tx, run) : old.lastSet()),
        exists || rejected > 0 || RebuildDoubt.isOpen(tx),
        "the run " + run);

    List<String> batches = old == null ? expiredIn : old.batches();
    // The call names no batch, so it speaks only for one that has the run to itself.
    List<String> deprived =
        batches.stream()
            .filter(batch -> batches.size() > 1 || !call.mayChange(batch))
            .filter(batch -> MemberTable.wouldGoUnnoticed(tx, batch, run))
            .toList();
    batches.forEach(batch -> UploadNames.noteDeletion(tx, batch, run));
    if (old == null) {
      RunRemoval.deleteFrom(tx, expiredIn, run);
    } else {
      RunRemoval.delete(tx, old);
    }
    if (!call.undated()) {
      RejectedRuns.forget(tx, run);
    }
    String time = Instant.ofEpochSecond(call.epochSeconds()).toString();
    deprived.forEach(batch -> Rejections.deleted(tx, batch, run, time));
    if (exists) {
      AuditTrail.note(tx, call, "delete run", run);
    }
    return exists;
  }
}
