package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.FailedRows;
import io.cutcheck.cluster.catalog.lifecycle.PassedRunExpiry;
import io.cutcheck.cluster.catalog.lifecycle.RunExpiry;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * One bounded step of each kind of work that no client waits to issue: orders and expiry. The
 * leader adds it to a block whenever it {@link #isDue}.
 */
public final class DueWork {
  /** A step ends with the row at which it has read so much. */
  static final long BYTES_A_STEP = 4 << 20;

  /** For so long, at least, a call may be on its way, or wait for its order. */
  private static final long PATIENCE_MILLIS = Duration.ofHours(1).toMillis();

  /** The clock is read at its last tick, so an age may be that much less than it seems. */
  private static final long TICK_MILLIS = 5_000;

  private static final List<BackgroundStep> CHORES =
      List.of(
          new BackgroundStep(
              "failed rows",
              FailedRows::toForget,
              Orders.STEP,
              (tx, fault) -> tx.write(fault, null)),
          new BackgroundStep("orders", Orders::open, 1, Orders::step),
          new BackgroundStep(
              "old runs",
              rows -> RunExpiry.due(rows, cutoff(rows)),
              Orders.STEP,
              (tx, run) -> RunExpiry.expire(tx, run.lastText())),
          new BackgroundStep(
              "passed runs",
              rows -> PassedRunExpiry.due(rows, passedCutoff(rows)),
              Orders.STEP,
              PassedRunExpiry::look),
          new BackgroundStep(
              "rejected runs",
              rows ->
                  Stream.concat(
                      RejectedRuns.before(rows, false, longAgo(rows)),
                      RejectedRuns.before(rows, true, Math.min(cutoff(rows), longAgo(rows)))),
              Orders.STEP,
              RejectedRuns::forget),
          new BackgroundStep(
              "old batches",
              rows -> BatchTable.expired(rows, cutoff(rows)),
              1,
              (tx, batch) ->
                  Orders.start(tx, OrderRow.Kind.EXPIRE, Call.at(0), batch.lastText(), null)),
          new BackgroundStep(
              "old absences",
              rows -> Tombstones.before(rows, absencesCutoff(rows)),
              Orders.STEP,
              Tombstones::forget),
          new BackgroundStep(
              "old orders",
              rows -> Orders.finishedBefore(rows, longAgo(rows)),
              Orders.STEP,
              Orders::forget));

  private DueWork() {}

  public static boolean isDue(Rows rows) {
    return CHORES.stream().anyMatch(chore -> chore.isDue(rows));
  }

  public static void step(Transaction tx) {
    CHORES.forEach(chore -> chore.step(tx));
  }

  private static long cutoff(Rows rows) {
    return ClusterState.retention(rows)
        .map(keep -> ClusterState.clock(rows) - keep.toMillis() - TICK_MILLIS)
        .orElse(Long.MIN_VALUE);
  }

  private static long passedCutoff(Rows rows) {
    return ClusterState.passedRetention(rows)
        .map(keep -> ClusterState.clock(rows) - keep.toMillis() - TICK_MILLIS)
        .orElse(Long.MIN_VALUE);
  }

  /** An open order still applies its call, which must not grow too old meanwhile. */
  private static long absencesCutoff(Rows rows) {
    return FailedRows.passOver(rows, Orders.open(rows)).findAny().isPresent()
        ? Long.MIN_VALUE
        : Math.min(cutoff(rows), longAgo(rows));
  }

  private static long longAgo(Rows rows) {
    return ClusterState.clock(rows) - PATIENCE_MILLIS;
  }
}
