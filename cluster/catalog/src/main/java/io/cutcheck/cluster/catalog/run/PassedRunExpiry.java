package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.CheckTable;
import io.cutcheck.cluster.catalog.check.UnreadReport;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lets the runs that have passed expire sooner than the others. A cursor moves along the index of
 * ages, so each run is looked at once. One that is pinned or unfinished then gets the full time.
 */
public final class PassedRunExpiry {
  /** The least key of that index which has not been looked at. */
  private static final Table<Key> CURSOR = new Table<>("run-age-cursor", Key.class);

  private PassedRunExpiry() {}

  /** The cutoff is a reading of the cluster's clock. */
  public static Stream<Key> due(Rows rows, long cutoff) {
    Key from = CURSOR.get(rows, "").orElse(RunTable.BY_AGE.key());
    return rows.stream(from, RunTable.BY_AGE.key(cutoff)).map(Row::key);
  }

  /** Looks at one that is due. */
  public static void look(Transaction tx, Key place) {
    if (hasPassed(tx, RunTable.RUNS.get(tx, place.lastText()).orElseThrow())) {
      RunExpiry.expire(tx, place.lastText());
    }
    CURSOR.put(tx, place.successor(), "");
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
        && check.findings().failures().isEmpty()
        && check.results().partlyConfirmed().isEmpty();
  }
}
