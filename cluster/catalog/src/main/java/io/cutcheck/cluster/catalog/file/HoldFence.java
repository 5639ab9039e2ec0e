package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;

/**
 * Keeps clean-up from raising the fence above a stamp for a while. A slow writer repeats it, or it
 * could be overtaken at every attempt. Nothing safe rests on it.
 */
public record HoldFence(long stamp) implements Command<Void> {
  /** By stamp: the reading of the cluster's clock at which the hold ends. */
  static final Table<Long> HOLDS = new Table<>("fence-hold", Long.class);

  private static final long LASTS_MILLIS = 20_000;
  private static final int MOST_DROPPED = 100;

  @Override
  public Void apply(Transaction tx) {
    dropLapsed(tx);
    if (stamp >= ClusterState.fence(tx)) {
      HOLDS.put(tx, ClusterState.clock(tx) + LASTS_MILLIS, stamp);
    }
    return null;
  }

  static void dropLapsed(Transaction tx) {
    long now = ClusterState.clock(tx);
    long fence = ClusterState.fence(tx);
    HOLDS
        .scan(tx)
        .limit(MOST_DROPPED)
        .filter(hold -> hold.value() <= now || hold.number(0) < fence)
        .toList()
        .forEach(hold -> tx.write(hold.key(), null));
  }
}
