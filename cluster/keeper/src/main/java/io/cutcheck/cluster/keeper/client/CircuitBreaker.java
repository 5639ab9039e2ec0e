package io.cutcheck.cluster.keeper.client;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.NotServing;
import java.io.IOException;
import java.time.Duration;

/**
 * Has a node of a large cluster call the keepers the less often, the longer they have failed. A
 * thousand nodes' repetitions would keep keepers that have just restarted from ever serving.
 */
public final class CircuitBreaker {
  /** An election is over by then, and is not made longer. */
  private static final Duration OPENS_AFTER = Duration.ofSeconds(5);

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(20);

  private final BackgroundTasks tasks;
  private final Clock clock;
  private NotServing failure;
  private long failingSinceNanos;
  private long nextTryAtNanos;

  public CircuitBreaker(BackgroundTasks tasks) {
    this.tasks = tasks;
    clock = tasks.clock();
  }

  /** Fails as the last call did, unless it is time for another. */
  public synchronized void requireTurn() throws NotServing {
    if (failure != null && clock.hasElapsed(OPENS_AFTER, failingSinceNanos)) {
      long now = clock.nanoTime();
      if (now - nextTryAtNanos < 0) {
        throw failure;
      }
      long longest = Math.min((now - failingSinceNanos) / 2, LONGEST_PAUSE.toNanos());
      nextTryAtNanos = now + tasks.random().nextLong(longest / 2, longest);
    }
  }

  public synchronized void failed(IOException why) {
    if (failure == null) {
      failingSinceNanos = clock.nanoTime();
      nextTryAtNanos = failingSinceNanos;
    }
    failure = NotServing.of(why);
  }

  public synchronized void succeeded() {
    failure = null;
  }
}
