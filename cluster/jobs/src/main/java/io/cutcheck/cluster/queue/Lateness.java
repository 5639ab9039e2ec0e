package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.jobs.HeldJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Times the leases, and guesses at no cause. A job is to get a third of a core, and is late once it
 * has fallen behind that pace by three times what is usual, and at least 10 s. So none is late for
 * being long. One that waits on its machine keeps the pace of the machine's other jobs.
 */
final class Lateness {
  private static final int PACE_DIVISOR = 3;
  private static final long LEAST_BOUND_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int TIMES_THE_USUAL = 3;
  private static final int SMOOTHING = 16;

  /** A machine that has had a late job is the last choice for so long. */
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(30).toNanos();

  /** How far the jobs that have lately ended fell behind, as when all wait for their logs. */
  private long usualNanos;

  /**
   * Credits a machine's leases with what its call shows. They must still have their last reports.
   */
  void hear(Taker taker, List<HeldJob> held, long now) {
    var waiting = new ArrayList<Lease>();
    long allWorked = 0;
    for (HeldJob job : held) {
      if (taker.leases.get(job.check()) instanceof Lease lease && job.effort() != null) {
        long millis = job.effort().workedMillis();
        long worked = millis < lease.workedMillis ? millis : millis - lease.workedMillis;
        lease.workedMillis = millis;
        allWorked += worked;
        lease.workedAtNanos = worked > 0 ? now : lease.workedAtNanos;
        // The owner of a shared search mostly waits for its helpers.
        if (lease.onPaceAtNanos == null
            || lease.isShared() && !Objects.equals(lease.progress, job.progress())) {
          lease.onPaceAtNanos = now;
        } else if (job.phase().isWaiting() || job.effort().waitsForCore()) {
          waiting.add(lease);
        } else {
          credit(lease, worked, now);
        }
      }
    }
    for (Lease lease : waiting) {
      credit(lease, taker.hasEndedAny ? Integer.MAX_VALUE : allWorked, now);
    }
    taker.hasEndedAny = false;
  }

  private static void credit(Lease lease, long workedMillis, long now) {
    long nanos = TimeUnit.MILLISECONDS.toNanos(Math.clamp(workedMillis, 0, Integer.MAX_VALUE));
    lease.onPaceAtNanos = Math.min(now, lease.onPaceAtNanos + PACE_DIVISOR * nanos);
  }

  /** Of those that still get any time, the one that has had the most. */
  static Optional<Lease> furthest(List<Lease> leases, long now) {
    return leases.stream()
        .filter(it -> it.workedMillis > 0 && now - it.workedAtNanos < LEAST_BOUND_NANOS)
        .max(Comparator.comparingLong(it -> it.workedMillis));
  }

  /** Returns whether that has changed. */
  boolean review(Lease lease, long now) {
    long behind = lease.onPaceAtNanos == null ? 0 : now - lease.onPaceAtNanos;
    lease.mostBehindNanos = Math.max(lease.mostBehindNanos, behind);
    boolean wasLate = lease.late;
    lease.late = behind > boundNanos();
    if (lease.late) {
      lease.taker.lateUntilNanos = now + REMEMBERED_NANOS;
    }
    return lease.late != wasLate;
  }

  /** One that has hung moves the bound by an eighth at most. */
  void learnFrom(Lease ended) {
    usualNanos += (Math.min(ended.mostBehindNanos, boundNanos()) - usualNanos) / SMOOTHING;
  }

  private long boundNanos() {
    return Math.max(LEAST_BOUND_NANOS, TIMES_THE_USUAL * usualNanos);
  }
}
