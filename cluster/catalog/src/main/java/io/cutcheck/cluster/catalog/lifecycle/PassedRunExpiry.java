package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.UnreadReport;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Lets the runs that have passed expire sooner than the others. A cursor moves along the index of
 * ages, so each run is looked at once. One that is pinned or unfinished then gets the full time.
 */
public final class PassedRunExpiry {
  /** The least key of that index which has not been looked at. */
  private static final Table<Key> CURSOR = new Table<>("run-age-cursor", Key.class);

  /** By run: those ahead of the cursor whose moment has passed while they were pinned. */
  private static final Table<Long> SPARED = new Table<>("run-age-spared", Long.class);

  private PassedRunExpiry() {}

  /** The cutoff is a reading of the cluster's clock. */
  public static Stream<Key> due(Rows rows, long cutoff) {
    Key from = CURSOR.get(rows, "").orElse(RunTable.BY_AGE.key());
    return rows.stream(from, RunTable.BY_AGE.key(cutoff)).map(Row::key);
  }

  /** Looks at one that is due. */
  public static void look(Transaction tx, Key place) {
    RunRow run = RunTable.RUNS.get(tx, place.lastText()).orElseThrow();
    boolean spared = SPARED.get(tx, run.id()).equals(Optional.of(run.clock()));
    forget(tx, run);
    if (!spared && hasPassed(tx, run)) {
      RunExpiry.expire(tx, place.lastText());
    }
    CURSOR.put(tx, place.successor(), "");
  }

  /** A pinned run is not in the index, so the cursor may not have moved past its place. */
  static void unpinned(Transaction tx, RunRow run) {
    long age = ClusterState.clock(tx) - run.clock();
    if (ClusterState.passedRetention(tx).filter(keep -> age >= keep.toMillis()).isPresent()) {
      SPARED.put(tx, run.clock(), run.id());
    }
  }

  static void forget(Transaction tx, RunRow run) {
    if (SPARED.has(tx, run.id())) {
      SPARED.delete(tx, run.id());
    }
  }

  private static boolean hasPassed(Rows rows, RunRow run) {
    List<CheckRow> checks = CheckTable.of(rows, run.id()).toList();
    return !UnreadReport.TABLE.hasAny(rows, run.id())
        && checks.stream().anyMatch(check -> check.id().isSuite())
        && checks.stream().allMatch(PassedRunExpiry::isClean)
        && run.batches().stream().allMatch(batch -> MemberTable.isSettled(rows, batch, run.name()));
  }

  private static boolean isClean(CheckRow check) {
    return check.isFinal()
        && check.findings().examined()
        && check.findings().failures().isEmpty()
        && check.results().partlyConfirmed().isEmpty();
  }
}
