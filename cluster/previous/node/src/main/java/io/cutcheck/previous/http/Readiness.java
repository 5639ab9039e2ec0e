package io.cutcheck.previous.http;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Whether this node may answer clients and, if it may not, the reason that they are told. */
public final class Readiness {
  private static final Duration POLL = Duration.ofMillis(20);

  private final BooleanSupplier knowsItsCatalog;
  private final CountDownLatch firstReady = new CountDownLatch(1);
  private final AtomicLong sessions = new AtomicLong();
  private volatile String obstacle = "this node is still catching up";

  /** A new session may be with another catalog, until the node has held its files against it. */
  public Readiness(BooleanSupplier knowsItsCatalog) {
    this.knowsItsCatalog = knowsItsCatalog;
  }

  public void block(String reason) {
    obstacle = reason;
  }

  public void open() {
    obstacle = null;
    firstReady.countDown();
  }

  /** Called before the node comes to know the catalog of another session. */
  public void changeSession() {
    sessions.incrementAndGet();
  }

  /** Fails once the present session is over: a read may have waited its way into another tree. */
  HttpCall.Condition sameSession() {
    long admittedIn = sessions.get();
    return () -> {
      if (!knowsItsCatalog.getAsBoolean() || sessions.get() != admittedIn) {
        throw new Unavailable("this node has lost its ZooKeeper session during the call");
      }
    };
  }

  public Optional<String> obstacle() {
    return Optional.ofNullable(obstacle)
        .or(
            () ->
                knowsItsCatalog.getAsBoolean()
                    ? Optional.empty()
                    : Optional.of(
                        "this node has lost its ZooKeeper session, and is joining again"));
  }

  /**
   * Fails unless the node is ready. One that is starting, or joining again, gets this long to
   * become so.
   */
  void require(Duration patience) throws Unavailable, InterruptedException {
    Clock.SYSTEM.<Boolean>await(patience, firstReady::await);
    long polls = patience.dividedBy(POLL);
    while (polls-- > 0 && obstacle == null && !knowsItsCatalog.getAsBoolean()) {
      Thread.sleep(POLL);
    }
    Optional<String> reason = obstacle();
    if (reason.isPresent()) {
      throw new Unavailable(reason.get());
    }
  }
}
