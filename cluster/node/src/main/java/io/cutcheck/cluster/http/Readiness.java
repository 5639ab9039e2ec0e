package io.cutcheck.cluster.http;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;

/** Whether this node may answer clients and, if it may not, the reason that they are told. */
public final class Readiness {
  private final CountDownLatch firstReady = new CountDownLatch(1);
  private volatile String obstacle = "this node is still catching up";
  private boolean closed;

  public synchronized void block(String reason) {
    obstacle = closed ? obstacle : reason;
  }

  public synchronized void open() {
    obstacle = closed ? obstacle : null;
    firstReady.countDown();
  }

  /** Blocks for good. */
  public synchronized void close(String reason) {
    block(reason);
    closed = true;
  }

  public Optional<String> obstacle() {
    return Optional.ofNullable(obstacle);
  }

  /** Fails unless the node is ready. One that is starting gets this long to become so. */
  void require(Duration patience) throws Unavailable, InterruptedException {
    Clock.SYSTEM.<Boolean>await(patience, firstReady::await);
    if (obstacle instanceof String reason) {
      throw new Unavailable(reason);
    }
  }
}
