package io.cutcheck.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;

/** A piece of work in virtual time, which behaves as a job does: it comes back when preempted. */
final class SimulatedWork {
  static final Duration ENDLESS = Duration.ofDays(1);
  private static final Duration BETWEEN_SAFE_POINTS = Duration.ofMillis(25);

  private final Scheduler scheduler;
  private final Clock clock;
  private final ServiceHistory history;
  private final long memory;
  private final boolean keepsProgress;
  private final Duration needed;
  private final long requestedAtNanos;
  private final CountDownLatch ended = new CountDownLatch(1);
  private Duration took;
  private Permit permit;
  private Duration done = Duration.ZERO;
  private Duration lost = Duration.ZERO;
  private boolean cancelled;
  private int preemptions;

  /**
   * @param keepsProgress whether it has checkpoints, or starts again when it is preempted
   */
  SimulatedWork(
      SimulatedCluster cluster,
      Scheduler scheduler,
      WorkClass workClass,
      long memory,
      Duration needed,
      boolean keepsProgress) {
    this.scheduler = scheduler;
    this.clock = cluster.clock();
    this.requestedAtNanos = clock.nanoTime();
    this.history = new ServiceHistory(requestedAtNanos);
    this.memory = memory;
    this.needed = needed;
    this.keepsProgress = keepsProgress;
    this.permit = scheduler.request(workClass, history, memory, 1);
    cluster.clients().once("work", () -> run(workClass));
  }

  private void run(WorkClass usual) throws InterruptedException {
    for (int turns = 0; !attempt(TimeLimits.forQuestion(usual, 2_000_000, turns)); ) {
      assertThat(++preemptions).as("preemptions of %s work of %d", usual, memory).isLessThan(100);
      turns += permit.hasHadItsTurn() ? 1 : 0;
      lost = keepsProgress ? lost : lost.plus(done);
      done = keepsProgress ? done : Duration.ZERO;
      permit = scheduler.request(permit.workClass(), history, memory, 1);
    }
    took = clock.since(requestedAtNanos);
    ended.countDown();
  }

  /** False if it was preempted. */
  private boolean attempt(TimeLimits limits) throws InterruptedException {
    try {
      permit.awaitAdmission(ENDLESS);
      permit.beginQuestion(permit.workClass(), limits);
      for (; done.compareTo(needed) < 0; done = done.plus(BETWEEN_SAFE_POINTS)) {
        permit.reach();
        clock.sleep(BETWEEN_SAFE_POINTS);
      }
      return true;
    } catch (CancellationException e) {
      return cancelled || !permit.isPreempted();
    } finally {
      permit.close();
    }
  }

  void cancel() {
    cancelled = true;
    permit.cancel();
  }

  /** Waits for its end, and returns the time from the request to that. */
  Duration await() {
    try {
      assertThat(clock.<Boolean>await(Duration.ofMinutes(20), ended::await))
          .as("%s work of %d has ended", permit.workClass(), memory)
          .isTrue();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return took;
  }

  Duration done() {
    return done;
  }

  Duration lost() {
    return lost;
  }

  long memoryHeld() {
    return permit.admitted && took == null ? permit.memory : 0;
  }

  boolean isComputing() {
    return permit.running && took == null;
  }
}
