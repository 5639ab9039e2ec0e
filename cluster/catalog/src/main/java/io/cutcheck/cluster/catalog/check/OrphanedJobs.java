package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;

/**
 * Deals out the jobs of owners that are not up, the most urgent first. One that no node can take,
 * since all its run's replicas are down, belongs to nobody, and is looked at again from time to
 * time.
 */
public final class OrphanedJobs {
  /** For each such owner, where in its queue the next step begins. */
  private static final Table<Key> OWNERS = new Table<>("job-orphans", Key.class);

  private OrphanedJobs() {}

  public static void note(Transaction tx, String owner) {
    if (CheckTable.JOBS.hasAny(tx, owner)) {
      OWNERS.put(tx, CheckTable.JOBS.key(owner), owner);
    }
  }

  /** A node has joined, which may be a replica that jobs wait for. */
  public static void retryUnowned(Transaction tx) {
    note(tx, Owners.NOBODY);
  }

  /** The same unless it is under way, since repair may have given their runs other replicas. */
  public static void retryUnownedAtLeisure(Transaction tx) {
    if (!OWNERS.has(tx, Owners.NOBODY)) {
      retryUnowned(tx);
    }
  }

  public static boolean areDue(Rows rows) {
    return OWNERS.hasAny(rows);
  }

  /** Goes through at most so many. */
  public static void dealOut(Transaction tx, int most) {
    Table.Entry<Key> due =
        OWNERS
            .after(tx, Owners.NOBODY)
            .findFirst()
            .or(() -> OWNERS.scan(tx).findFirst())
            .orElseThrow();
    String owner = due.text(0);
    List<CheckTable.Job> jobs =
        NodeRow.isUp(tx, owner)
            ? List.of()
            : CheckTable.JOBS
                .between(tx, due.value(), CheckTable.JOBS.key(owner).end())
                .limit(most)
                .map(Table.Entry::value)
                .toList();
    var owners = new Owners(tx);
    for (CheckTable.Job job : jobs) {
      RunRow run = RunTable.find(tx, job.check().run(), job.check().runId()).orElseThrow();
      String successor = owners.leastBusy(run);
      if (!successor.equals(owner)) {
        CheckRow check = CheckTable.get(tx, job.check()).orElseThrow();
        CheckTable.put(tx, run, check.with(job.claim().movedTo(successor)));
      }
    }
    if (jobs.size() < most) {
      OWNERS.delete(tx, owner);
    } else {
      OWNERS.put(tx, jobs.getLast().key().successor(), owner);
    }
  }
}
