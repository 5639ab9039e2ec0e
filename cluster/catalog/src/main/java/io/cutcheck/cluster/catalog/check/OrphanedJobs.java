package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.FailedRows;
import io.cutcheck.cluster.catalog.cluster.NodeRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.stream.Stream;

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

  /** Keys that end in the owners whose jobs are to be dealt out. Nobody's come last. */
  public static Stream<Key> due(Rows rows) {
    return Stream.concat(OWNERS.after(rows, Owners.NOBODY), OWNERS.scan(rows, Owners.NOBODY))
        .map(Table.Entry::key);
  }

  /** Goes through at most so many, or until it has read so much. */
  public static void dealOut(Transaction tx, String owner, int most, long mostBytes) {
    List<CheckTable.Job> jobs =
        NodeRow.isUp(tx, owner)
            ? List.of()
            : CheckTable.JOBS
                .between(tx, OWNERS.get(tx, owner).orElseThrow(), CheckTable.JOBS.key(owner).end())
                .limit(most)
                .map(Table.Entry::value)
                .toList();
    var owners = new Owners(tx);
    long enough = tx.bytesRead() + mostBytes;
    for (CheckTable.Job job : jobs) {
      if (tx.bytesRead() > enough) {
        OWNERS.put(tx, job.key(), owner);
        return;
      }
      FailedRows.attempt(tx, job.key(), inner -> move(inner, job, owners));
    }
    if (jobs.size() < most) {
      OWNERS.delete(tx, owner);
    } else {
      OWNERS.put(tx, jobs.getLast().key().successor(), owner);
    }
  }

  /** A job on which dealing out has failed lies behind the cursor, so its owner begins again. */
  public static void retry(Transaction tx, Key row) {
    if (row.startsWith(CheckTable.JOBS.key())) {
      note(tx, (String) row.parts().get(1));
    }
  }

  private static void move(Transaction tx, CheckTable.Job job, Owners owners) {
    RunRow run = RunTable.find(tx, job.check().run(), job.check().runId()).orElseThrow();
    String successor = owners.leastBusy(run);
    if (!successor.equals(job.claim().owner())) {
      CheckRow check = CheckTable.get(tx, job.check()).orElseThrow();
      CheckTable.put(tx, run, check.with(job.claim().movedTo(successor)));
    }
  }
}
