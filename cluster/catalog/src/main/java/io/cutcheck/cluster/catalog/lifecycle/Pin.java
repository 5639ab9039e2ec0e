package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;

/** Keeps a run beyond the retention time, or no longer. Answers whether there is such a run. */
public record Pin(Call call, String run, boolean pinned) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    RunRow old = RunTable.shown(tx, run).orElse(null);
    if (old == null) {
      return false;
    }
    String what = "the pin of " + run;
    Setting<Boolean> pin =
        pinned ? old.pin().add(tx, call, true, what) : old.pin().set(tx, call, false, what);
    RunTable.put(tx, old, old.withPin(pin));
    if (old.isPinned() != pinned) {
      AuditTrail.note(tx, call, pinned ? "pin run" : "unpin run", run);
    }
    if (old.isPinned() && !pinned) {
      PassedRunExpiry.unpinned(tx, old);
    }
    return true;
  }
}
