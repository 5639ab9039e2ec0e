package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.ExpiredMembers;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.List;

/** Removes a run with its verdicts, pinned or expired or not. Answers whether there was one. */
public record DeleteRun(Call call, String run) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    RunRow old = RunTable.RUNS.get(tx, run).orElse(null);
    List<String> expiredIn = old == null ? ExpiredMembers.batchesOf(tx, run) : List.of();
    boolean exists = old != null || !expiredIn.isEmpty();
    call.set(
        tx,
        old == null ? ExpiredMembers.lastSet(tx, run) : old.lastSet(),
        exists,
        "the run " + run);
    call.giveUp(tx, RunTable.RUNS.key(run), exists, "the run " + run);
    if (old == null) {
      RunTable.deleteFrom(tx, expiredIn, run);
    } else {
      RunTable.delete(tx, old);
    }
    if (exists) {
      AuditTrail.note(tx, call, "delete run", run);
    }
    return exists;
  }
}
