package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.run.RunRow;
import java.util.List;

/**
 * Finds the batches that keep the statuses of the last run of a name, once that has expired, so
 * that it can still be deleted. Earlier runs of that name are not meant by it any more.
 */
public final class ExpiredMembers {
  /** The last block in which a client set anything of the run, by its name and the batch's id. */
  private static final Table<Long> EXPIRED = new Table<>("member-expired", Long.class);

  private ExpiredMembers() {}

  /** For a name that no stored run has. */
  public static List<String> batchesOf(Rows rows, String run) {
    return EXPIRED
        .scan(rows, run)
        .map(it -> BatchTable.BY_ID.get(rows, it.number(1)).orElseThrow())
        .toList();
  }

  public static long lastSet(Rows rows, String run) {
    return EXPIRED.values(rows, run).findFirst().orElse(0L);
  }

  /** A later run of that name goes. */
  public static void forget(Transaction tx, String run) {
    EXPIRED.scan(tx, run).toList().forEach(entry -> tx.write(entry.key(), null));
  }

  public static void add(Transaction tx, RunRow run) {
    for (String batch : run.batches()) {
      long id = BatchTable.require(tx, batch).id();
      if (MemberTable.MEMBERS.has(tx, id, run.name())) {
        EXPIRED.put(tx, run.lastSet(), run.name(), id);
      }
    }
  }

  static void remove(Transaction tx, long batchId, String run) {
    EXPIRED.delete(tx, run, batchId);
  }
}
