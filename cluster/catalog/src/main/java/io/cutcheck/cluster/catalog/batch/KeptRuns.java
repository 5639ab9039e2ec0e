package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The runs that pins have kept through their batch's deletion. They are still listed under its
 * name, but are no members and have no results, so nothing that judges a batch can come upon them.
 */
public final class KeptRuns {
  /** What each was as a member, by the names of the batch and the run. */
  public static final Table<MemberRow> KEPT = new Table<>("kept", MemberRow.class);

  private KeptRuns() {}

  /** For a run that is no member. */
  public static void put(Transaction tx, String batch, MemberRow run) {
    int added = KEPT.has(tx, batch, run.run()) ? 0 : 1;
    KEPT.put(tx, run, batch, run.run());
    BatchTable.put(tx, BatchTable.require(tx, batch).plus(0, 0, 0, added));
  }

  /** Whether it was one of them. */
  static boolean remove(Transaction tx, String batch, String run) {
    if (!KEPT.has(tx, batch, run)) {
      return false;
    }
    KEPT.delete(tx, batch, run);
    BatchTable.put(tx, BatchTable.require(tx, batch).plus(0, 0, 0, -1));
    return true;
  }

  /**
   * The next few that a batch lists, by name: these and its members.
   *
   * @param after null to start with the first
   */
  public static List<MemberRow> withMembers(Rows rows, BatchRow batch, String after, int limit) {
    return Stream.concat(
            MemberTable.MEMBERS.after(rows, after, batch.id()).limit(limit),
            KEPT.after(rows, after, batch.name()).limit(limit))
        .map(Table.Entry::value)
        .sorted(Comparator.comparing(MemberRow::run))
        .limit(limit)
        .toList();
  }
}
