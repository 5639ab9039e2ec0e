package io.cutcheck.cluster.store.replication;

import java.time.Duration;

/**
 * How many copies of new files this node fetches at once for writers that have other nodes. It is
 * halved by each that is late, so a slow node keeps its time for the uploads that it has taken.
 */
final class NewCopyLimit {
  /** A node that keeps pace has about four: two for each upload that a node stores at once. */
  private static final int MOST = 6;

  private int limit = MOST;
  private int open;

  synchronized boolean tryEnter() {
    if (open >= limit) {
      return false;
    }
    open++;
    return true;
  }

  synchronized void leave(long bytes, Duration took) {
    open--;
    boolean isLate = took.compareTo(Replicator.patienceFor(bytes).multipliedBy(2)) > 0;
    limit = Math.clamp(isLate ? limit / 2 : limit + 1, 1, MOST);
  }
}
