package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import java.time.Duration;
import java.util.Optional;

/** The cluster's single numbers. */
public final class ClusterState {
  private static final Counter NUMBERS = new Counter("cluster");
  private static final int ID_BITS_A_BLOCK = 16;

  private ClusterState() {}

  /** The milliseconds for which the cluster has run. Ages go by it, never by the time of day. */
  public static long clock(Rows rows) {
    return NUMBERS.get(rows, "clock");
  }

  public static void advanceClock(Transaction tx, long millis) {
    NUMBERS.add(tx, millis, "clock");
  }

  /** No command may name a file whose stamp is below it. */
  public static long fence(Rows rows) {
    return NUMBERS.get(rows, "fence");
  }

  public static void raiseFence(Transaction tx, long position) {
    NUMBERS.set(tx, Math.max(fence(tx), position), "fence");
  }

  /**
   * How long runs are kept. Until that is set, and while there is {@link RebuildDoubt}, nothing
   * expires.
   */
  public static Optional<Duration> retention(Rows rows) {
    long millis = NUMBERS.get(rows, "retention");
    return millis == 0 || RebuildDoubt.isOpen(rows)
        ? Optional.empty()
        : Optional.of(Duration.ofMillis(millis));
  }

  public static void setRetention(Transaction tx, Duration retention) {
    NUMBERS.set(tx, Math.max(1, retention.toMillis()), "retention");
  }

  /** How long runs that have passed are kept. Empty unless that is shorter than for the others. */
  public static Optional<Duration> passedRetention(Rows rows) {
    long millis = NUMBERS.get(rows, "retention-passed");
    return millis == 0 || millis >= retention(rows).map(Duration::toMillis).orElse(0L)
        ? Optional.empty()
        : Optional.of(Duration.ofMillis(millis));
  }

  public static void setPassedRetention(Transaction tx, Duration retention) {
    NUMBERS.set(tx, Math.max(1, retention.toMillis()), "retention-passed");
  }

  /** The block that made the id, or one soon after. */
  public static long positionOf(long id) {
    return id >> ID_BITS_A_BLOCK;
  }

  /** Ids rise with the position, so a history that was dropped shares none with a later one. */
  public static long newId(Transaction tx) {
    long id = Math.max(NUMBERS.get(tx, "id") + 1, tx.position() << ID_BITS_A_BLOCK);
    NUMBERS.set(tx, id, "id");
    return id;
  }
}
