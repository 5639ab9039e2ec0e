package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/**
 * Keeps this node from confirming a run's new files for a moment, so that a change of its replicas
 * can get in between them. With a replica lost, writers need each of the others. It only delays:
 * safety does not depend on it.
 */
final class WriterPauses {
  private static final Duration LONGEST = Duration.ofSeconds(5);

  private record Pause(long beganAtNanos, CountDownLatch ended) {}

  private final Map<String, Pause> byRun = new ConcurrentHashMap<>();
  private final Clock clock;

  WriterPauses(Clock clock) {
    this.clock = clock;
  }

  /** False if there is one already. Otherwise the caller must {@link #end} it. */
  boolean begin(String run) {
    return byRun.putIfAbsent(run, new Pause(clock.nanoTime(), new CountDownLatch(1))) == null;
  }

  void end(String run) {
    byRun.remove(run).ended().countDown();
  }

  void await(String run) throws InterruptedException {
    if (byRun.get(run) instanceof Pause pause) {
      Duration left = LONGEST.minus(clock.since(pause.beganAtNanos()));
      if (left.isPositive()) {
        clock.<Boolean>await(left, pause.ended()::await);
      }
    }
  }
}
