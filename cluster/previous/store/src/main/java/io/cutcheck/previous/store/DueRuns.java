package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;

/** A delay queue of runs, in which each run stands at most once. */
final class DueRuns {
  private record Due(long atNanos, String run) {}

  private final Clock clock;
  private final long origin;
  private final Semaphore scheduled = new Semaphore(0);
  private final Map<String, Due> dueByRun = new HashMap<>();
  private final TreeSet<Due> due =
      new TreeSet<>(Comparator.comparingLong(Due::atNanos).thenComparing(Due::run));

  DueRuns(Clock clock) {
    this.clock = clock;
    this.origin = clock.nanoTime();
  }

  /** Keeps the earlier time if the run is scheduled already. */
  synchronized void schedule(String run, Duration delay) {
    var next = new Due(now() + delay.toNanos(), run);
    Due old = dueByRun.get(run);
    if (old == null || next.atNanos() < old.atNanos()) {
      if (old != null) {
        due.remove(old);
      }
      due.add(next);
      dueByRun.put(run, next);
      wakeOne();
    }
  }

  /** Waits until a run is due, and removes it from the queue. */
  String take() throws InterruptedException {
    while (true) {
      long nanos;
      synchronized (this) {
        nanos = due.isEmpty() ? Long.MAX_VALUE : due.first().atNanos() - now();
        if (nanos <= 0) {
          String run = due.removeFirst().run();
          dueByRun.remove(run);
          wakeOne(); // The next may be due too.
          return run;
        }
      }
      clock.<Boolean>await(Duration.ofNanos(nanos), scheduled::tryAcquire);
    }
  }

  private void wakeOne() {
    if (scheduled.availablePermits() == 0) {
      scheduled.release();
    }
  }

  private long now() {
    return clock.nanoTime() - origin;
  }
}
