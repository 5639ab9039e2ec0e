package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.ClusterState;

/** Raises the fence to a position, or as far as slow writers allow. Answers where it then is. */
public record RaiseFence(long position) implements Command<Long> {
  @Override
  public Long apply(Transaction tx) {
    HoldFence.dropLapsed(tx);
    long held = HoldFence.HOLDS.scan(tx).findFirst().map(hold -> hold.number(0)).orElse(position);
    long fence = Math.min(Math.min(position, held), tx.position());
    if (fence > ClusterState.fence(tx)) {
      ClusterState.raiseFence(tx, fence);
    }
    return ClusterState.fence(tx);
  }
}
