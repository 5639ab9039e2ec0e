package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Makes the reads that follow see every write that was acknowledged before.
 *
 * <p>ZooKeeper's {@code sync} is not enough: a leader that was paused or cut off answers it alone,
 * from its stale state. A write needs a quorum, so we write. Callers that arrive together share
 * one.
 */
final class ReadBarrier {
  private static final int WAIT_SECONDS = 6;

  private final Znodes znodes;
  private final ReentrantLock lock = new ReentrantLock(true);
  private volatile long begun;
  private long passed;

  ReadBarrier(Znodes znodes) {
    this.znodes = znodes;
  }

  void pass() throws Unavailable {
    long before = begun;
    try {
      if (!lock.tryLock(WAIT_SECONDS, TimeUnit.SECONDS)) {
        throw new Unavailable("the catalog does not answer: a majority of keepers must be up");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node is stopping", e);
    }
    try {
      if (passed <= before) {
        begun = begun + 1;
        if (!znodes.commit(znodes.set(CatalogPaths.BARRIER, null, -1))) {
          throw new Unavailable("the catalog has lost its records");
        }
        passed = begun;
      }
    } finally {
      lock.unlock();
    }
  }
}
