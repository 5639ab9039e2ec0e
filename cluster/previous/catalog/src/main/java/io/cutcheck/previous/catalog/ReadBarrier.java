package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Makes the reads that follow see every write that was acknowledged before.
 *
 * <p>ZooKeeper's {@code sync} is not enough: a leader that was paused or cut off answers it alone,
 * from its stale state. A write needs a quorum, so we write. Callers that arrive together share
 * one.
 */
final class ReadBarrier {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(6);

  private final Znodes znodes;
  private final Clock clock;
  private final ReentrantLock lock = new ReentrantLock(true);
  private volatile long begun;
  private long passed;

  ReadBarrier(Znodes znodes, Clock clock) {
    this.clock = clock;
    this.znodes = znodes;
  }

  void pass() throws Unavailable {
    long before = begun;
    try {
      if (!clock.await(LONGEST_WAIT, lock::tryLock)) {
        throw new Unavailable(
            "the catalog does not answer: a majority of the ZooKeeper servers must be up");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("a call to the catalog was interrupted", e);
    }
    try {
      if (passed <= before) {
        begun = begun + 1;
        // It is shared, so it is not for one call's guard to refuse.
        if (!znodes.tree().commit(List.of(znodes.set(CatalogPaths.BARRIER, null, -1)))) {
          throw new Unavailable("the catalog has lost its records");
        }
        passed = begun;
      }
    } finally {
      lock.unlock();
    }
  }
}
