package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;

/** Deals out the jobs of owners that are not up, the most urgent first. */
public final class OrphanedJobs {
  private static final Table<Boolean> OWNERS = new Table<>("job-orphans", Boolean.class);

  private OrphanedJobs() {}

  public static void note(Transaction tx, String owner) {
    OWNERS.put(tx, true, owner);
  }

  public static boolean areDue(Rows rows) {
    return OWNERS.hasAny(rows) && Owners.workers(rows).findAny().isPresent();
  }

  /** Moves at most so many. Some node must be able to take them. */
  public static void dealOut(Transaction tx, int most) {
    String owner = OWNERS.scan(tx).findFirst().orElseThrow().text(0);
    List<CheckTable.Job> jobs =
        NodeRow.isUp(tx, owner)
            ? List.of()
            : CheckTable.JOBS.values(tx, owner).limit(most).toList();
    var owners = new Owners(tx);
    for (CheckTable.Job job : jobs) {
      RunRow run = RunTable.find(tx, job.check().run(), job.check().runId()).orElseThrow();
      CheckRow check = CheckTable.get(tx, job.check()).orElseThrow();
      CheckTable.put(tx, run, check.with(job.claim().movedTo(owners.leastBusy(run))));
    }
    if (jobs.size() < most) {
      OWNERS.delete(tx, owner);
    }
  }
}
