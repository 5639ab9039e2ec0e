package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A migration, which goes through the batches' ids once. 3.0 could remove a batch around a run that
 * had joined during its deletion. Such a run still listed the batch, and could never be removed.
 */
public final class StrayMembers {
  /** The least id of a batch that has not been looked at. */
  private static final Table<Long> CURSOR = new Table<>("stray-members", Long.class);

  private static final long DONE = Long.MAX_VALUE;

  private StrayMembers() {}

  /** The cursor's key, while there is more to do. */
  public static Stream<Key> due(Rows rows) {
    return cursor(rows) != DONE ? Stream.of(CURSOR.key()) : Stream.empty();
  }

  /** Passes so many batches, or removes so many strays. */
  public static void step(Transaction tx, int most) {
    long from = cursor(tx);
    for (int count = 0; count < most && from != DONE; count++) {
      Table.Entry<MemberRow> next =
          MemberTable.MEMBERS.after(tx, from - 1).findFirst().orElse(null);
      from = next == null ? DONE : next.number(0);
      if (isInBeing(tx, from)) {
        from++;
      } else if (next != null) {
        remove(tx, from, next.value());
      }
    }
    CURSOR.put(tx, from);
  }

  private static boolean isInBeing(Rows rows, long batchId) {
    return BatchTable.BY_ID
        .get(rows, batchId)
        .filter(name -> !BatchTable.require(rows, name).deleted())
        .isPresent();
  }

  private static void remove(Transaction tx, long batchId, MemberRow stray) {
    BatchTable.BY_ID
        .get(tx, batchId)
        .ifPresentOrElse(
            deleted -> MemberTable.remove(tx, deleted, stray.run()),
            () -> MemberTable.erase(tx, batchId, stray));
    Supplier<Optional<RunRow>> run = () -> RunTable.find(tx, stray.run(), stray.runId());
    for (String batch : run.get().map(RunRow::batches).orElse(List.of())) {
      if (!lists(tx, batch, stray.run())) {
        RunTable.leave(tx, run.get().orElseThrow(), batch);
      }
    }
  }

  private static boolean lists(Rows rows, String batch, String run) {
    return KeptRuns.KEPT.has(rows, batch, run)
        || BatchTable.BATCHES
            .get(rows, batch)
            .filter(it -> MemberTable.MEMBERS.has(rows, it.id(), run))
            .isPresent();
  }

  private static long cursor(Rows rows) {
    return CURSOR.get(rows).orElse(0L);
  }
}
