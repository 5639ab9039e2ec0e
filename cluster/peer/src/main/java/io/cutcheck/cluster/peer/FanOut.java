package io.cutcheck.cluster.peer;

import io.cutcheck.cluster.common.BackgroundTasks;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Paces the calls of one question to many nodes. A thousand handshakes at once would all time out
 * on one core, and starve its heartbeats. So only a few are under way, unless those are silent.
 */
public final class FanOut {
  private static final int AT_ONCE = 12;

  private static final Duration PASS_SILENT_AFTER = Duration.ofMillis(50);

  private final BackgroundTasks tasks;
  private final Semaphore places = new Semaphore(AT_ONCE);

  public FanOut(BackgroundTasks tasks) {
    this.tasks = tasks;
  }

  /** Waits until another call may start. Run the result when that has ended. */
  public Runnable awaitTurn() throws InterruptedException {
    return places.tryAcquire()
            || tasks.clock().<Boolean>await(PASS_SILENT_AFTER, places::tryAcquire)
        ? places::release
        : () -> {};
  }
}
