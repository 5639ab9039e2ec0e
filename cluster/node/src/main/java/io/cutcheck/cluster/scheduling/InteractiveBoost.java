package io.cutcheck.cluster.scheduling;

import java.time.Duration;

/**
 * Lets a person's occasional query or page outweigh the uploads, while a flood of them gets little
 * more than its class's ordinary share. It is a token bucket of core time.
 */
final class InteractiveBoost {
  private static final int WEIGHT = 60;
  private static final long BURST_NANOS = Duration.ofSeconds(6).toNanos();

  /** The bucket fills at one part in so many of the node's time. */
  private static final int REFILL_DIVISOR = 10;

  private final int cores;
  private long creditNanos;

  InteractiveBoost(int cores) {
    this.cores = cores;
    this.creditNanos = cores * BURST_NANOS;
  }

  void refill(long elapsedNanos) {
    creditNanos =
        Math.min(cores * BURST_NANOS, creditNanos + elapsedNanos / REFILL_DIVISOR * cores);
  }

  void charge(WorkClass workClass, long nanos) {
    if (appliesTo(workClass)) {
      creditNanos -= nanos;
    }
  }

  /** Work that has proved long suggests that more of its kind is waiting. */
  void penalize(WorkClass workClass) {
    charge(workClass, BURST_NANOS);
  }

  boolean appliesTo(WorkClass workClass) {
    return workClass.isInteractive() && creditNanos > 0;
  }

  int weightOf(WorkClass workClass) {
    return appliesTo(workClass) ? WEIGHT : workClass.weight();
  }
}
