package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.NodeLimits;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.Objects;

/**
 * Counts attempts at jobs, or moves jobs, each by compare-and-set. It neither begins nor ends a
 * job, so at worst it costs time. Answers which of the checks have the wanted claim.
 */
public record ChangeClaims(List<Change> changes) implements Command<List<CheckId>> {
  /** Takes effect only while the check has the claim that was seen. */
  public record Change(CheckId check, JobClaim seen, JobClaim wanted) {
    public Change {
      Objects.requireNonNull(seen);
      Objects.requireNonNull(wanted);
    }
  }

  public static ChangeClaims of(CheckRow seen, JobClaim wanted) {
    return new ChangeClaims(List.of(new Change(seen.id(), seen.claim(), wanted)));
  }

  @Override
  public List<CheckId> apply(Transaction tx) {
    return changes.stream().filter(change -> apply(tx, change)).map(Change::check).toList();
  }

  private static boolean apply(Transaction tx, Change change) {
    CheckId id = change.check;
    CheckRow check = CheckTable.get(tx, id).filter(CheckRow::hasJob).orElse(null);
    if (check == null || !check.claim().equals(change.seen)) {
      return check != null && check.claim().equals(change.wanted);
    }
    RunRow run = RunTable.find(tx, id.run(), id.runId()).orElseThrow();
    if (change.wanted.isSetAside()
        && change.wanted.lackedMemory()
        && !change.seen.moved()
        && NodeLimits.TABLE.get(tx, change.seen.owner()).orElse(null)
            instanceof NodeLimits limits) {
      RunFacts learnt = run.facts().havingFailedWithin(limits.memoryBytes());
      if (!learnt.equals(run.facts())) {
        run = RunTable.put(tx, run, run.withLogs(run.logs(), learnt));
      }
    }
    String owner = CheckTable.put(tx, run, check.with(change.wanted)).claim().owner();
    // An owner that is too small for the run loses the job as it tries to begin.
    return owner.equals(change.wanted.owner())
        || !change.seen.owner().equals(change.wanted.owner());
  }
}
