package io.cutcheck.cluster.catalog.order;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.OrphanedJobs;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.run.PassedRunExpiry;
import io.cutcheck.cluster.catalog.run.RunExpiry;
import java.time.Duration;
import java.util.Optional;

/**
 * One bounded step of each kind of work that no client waits to issue: dealing out jobs, orders and
 * expiry. The leader adds it to a block whenever it {@link #isDue}.
 */
public record WorkOff() implements Command<Void> {
  /** For so long, at least, a call may be on its way, or wait for its order. */
  private static final long PATIENCE_MILLIS = Duration.ofHours(1).toMillis();

  /** The clock is read at its last tick, so an age may be that much less than it seems. */
  private static final long TICK_MILLIS = 5_000;

  public static boolean isDue(Rows rows) {
    return OrphanedJobs.areDue(rows)
        || Orders.anyOpen(rows)
        || RunExpiry.due(rows, cutoff(rows)).findAny().isPresent()
        || passedCutoff(rows).filter(cutoff -> PassedRunExpiry.isDue(rows, cutoff)).isPresent()
        || BatchTable.expired(rows, cutoff(rows)).findAny().isPresent()
        || Absences.anyBefore(rows, absencesCutoff(rows))
        || Orders.finishedBefore(rows, longAgo(rows)).findAny().isPresent();
  }

  @Override
  public Void apply(Transaction tx) {
    if (OrphanedJobs.areDue(tx)) {
      OrphanedJobs.dealOut(tx, Orders.STEP);
    }
    if (Orders.anyOpen(tx)) {
      Orders.stepNext(tx);
    }
    for (String run : RunExpiry.due(tx, cutoff(tx)).limit(Orders.STEP).toList()) {
      RunExpiry.expire(tx, run);
    }
    passedCutoff(tx).ifPresent(cutoff -> PassedRunExpiry.step(tx, cutoff, Orders.STEP));
    BatchTable.expired(tx, cutoff(tx))
        .findFirst()
        .ifPresent(batch -> Orders.start(tx, OrderRow.Kind.EXPIRE, Call.at(0), batch, null));
    Absences.forget(tx, absencesCutoff(tx), Orders.STEP);
    for (var order : Orders.finishedBefore(tx, longAgo(tx)).limit(Orders.STEP).toList()) {
      Orders.forget(tx, order);
    }
    return null;
  }

  private static long cutoff(Rows rows) {
    return ClusterState.retention(rows)
        .map(keep -> ClusterState.clock(rows) - keep.toMillis() - TICK_MILLIS)
        .orElse(Long.MIN_VALUE);
  }

  private static Optional<Long> passedCutoff(Rows rows) {
    return ClusterState.passedRetention(rows)
        .map(keep -> ClusterState.clock(rows) - keep.toMillis() - TICK_MILLIS);
  }

  /** An open order still applies its call, which must not grow too old meanwhile. */
  private static long absencesCutoff(Rows rows) {
    return Orders.anyOpen(rows) ? Long.MIN_VALUE : Math.min(cutoff(rows), longAgo(rows));
  }

  private static long longAgo(Rows rows) {
    return ClusterState.clock(rows) - PATIENCE_MILLIS;
  }
}
