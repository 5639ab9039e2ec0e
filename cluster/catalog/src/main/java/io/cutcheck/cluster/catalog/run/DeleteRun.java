package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;

/** Removes a run with its verdicts, pinned or not. Answers whether there was one. */
public record DeleteRun(Call call, String run) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    RunRow old = RunTable.RUNS.get(tx, run).orElse(null);
    call.set(tx, old == null ? 0 : old.lastSet(), old != null, "the run " + run);
    if (old == null) {
      Absences.note(tx, RunTable.RUNS.key(run));
      return false;
    }
    RunTable.delete(tx, old);
    AuditTrail.note(tx, call, "delete run", run);
    return true;
  }
}
