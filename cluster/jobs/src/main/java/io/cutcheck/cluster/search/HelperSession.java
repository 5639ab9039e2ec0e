package io.cutcheck.cluster.search;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.Workers.Task;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This machine's help with a search that another coordinates. It plans the same question itself, up
 * to the point where the search would start, and then runs the coordinator's units on spare cores.
 * It ends when the coordinator falls silent, or other work here needs its memory.
 */
final class HelperSession {
  private static final Logger LOG = LoggerFactory.getLogger(HelperSession.class);
  private static final int MOST_QUEUED = 128;
  private static final Duration LOOK_AGAIN = Duration.ofMillis(50);
  private static final Duration OWNER_SILENCE = Duration.ofSeconds(5);

  private final SearchInvitation invitation;

  private final SpareThreads threads;
  private final Clock clock;
  private final UnitFailpoints failpoints;
  private final BlockingQueue<FutureTask<byte[]>> queue = new ArrayBlockingQueue<>(MOST_QUEUED);
  private volatile Task task;
  private volatile long heardAtNanos;
  private volatile boolean over;
  private volatile boolean foreign;

  HelperSession(
      SearchInvitation invitation, SpareThreads threads, UnitFailpoints failpoints, Clock clock) {
    this.invitation = invitation;

    this.threads = threads;
    this.clock = clock;
    this.heardAtNanos = clock.nanoTime();
    this.failpoints = failpoints;
  }

  void noteHeard() {
    heardAtNanos = clock.nanoTime();
  }

  /** How many units it can run at once. Zero while it gets ready. */
  int cores() {
    return task == null ? 0 : threads.cores();
  }

  void end() {
    over = true;
    threads.close();
  }

  boolean isOver() {
    return over;
  }

  /** Returns when the session is over: false if this node can't rebuild the owner's search. */
  boolean work(Trace trace, CheckOptions options) {
    try {
      new Checker(trace)
          .check(
              invitation.question(),
              options
                  .withCertify(false)
                  .withWorkers(this::serve)
                  .withSafePoint(WorkerThread.SAFE_POINT));
      return false;
    } catch (CancellationException stopped) {
      return !foreign;
    }
  }

  byte[] run(byte[] unit) throws IOException, InterruptedException {
    heardAtNanos = clock.nanoTime();
    var outcome =
        new FutureTask<>(
            () -> {
              failpoints.pass(unit);
              return task.run(unit);
            });
    boolean queued = task != null && queue.offer(outcome);
    while (queued && !over) {
      try {
        return outcome.get(LOOK_AGAIN.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException slow) {
        heardAtNanos = clock.nanoTime();
      } catch (ExecutionException e) {
        throw new Unavailable("a unit failed here: " + e.getCause(), e.getCause());
      }
    }
    throw new Unavailable("this node is not helping with that search now");
  }

  /**
   * Takes the planned task, runs the coordinator's units on it, and then aborts the local search.
   */
  private WorkerSession serve(Task rebuilt) {
    foreign = rebuilt.fingerprint() != invitation.fingerprint();
    if (foreign) {
      return WorkerSession.PASSED_OVER; // A question may have windows and then a search.
    }
    task = rebuilt;
    for (int core = 1; core < threads.cores(); core++) {
      threads.start(this::runUnits);
    }
    runUnits();
    throw new CancellationException();
  }

  private Void runUnits() {
    try {
      while (!over) {
        WorkerThread.SAFE_POINT.reach();
        if (clock.hasElapsed(OWNER_SILENCE, heardAtNanos)) {
          LOG.info("the owner of a search of {} has fallen silent", invitation.run());
          break;
        }
        FutureTask<byte[]> unit = clock.await(LOOK_AGAIN, queue::poll);
        if (unit != null) {
          unit.run();
        }
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
    end();
    return null;
  }
}
