package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;

/** Adds the time that the leader has measured to the cluster's clock, but at most a minute. */
public record Tick(long millis) implements Command<Void> {
  private static final long MOST_MILLIS = 60_000;

  @Override
  public Void apply(Transaction tx) {
    ClusterState.advanceClock(tx, Math.clamp(millis, 0, MOST_MILLIS));

    return null;
  }
}
