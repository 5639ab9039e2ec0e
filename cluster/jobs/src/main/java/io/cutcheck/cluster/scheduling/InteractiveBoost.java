package io.cutcheck.cluster.scheduling;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Lets a person's occasional query or page outweigh the uploads, while a flood of them gets little
 * more than its class's ordinary share. It is a token bucket of core time.
 */
final class InteractiveBoost {
  private static final int WEIGHT = 60;
  private static final long QUICK_NANOS = Duration.ofMillis(500).toNanos();
  private static final long BURST_NANOS = Duration.ofSeconds(6).toNanos();

  /** The bucket fills at one part in so many of the node's time. */
  private static final int REFILL_DIVISOR = 10;

  private final int cores;
  private final Set<WorkClass> flooded = EnumSet.noneOf(WorkClass.class);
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
    if (workClass.isInteractive()) {
      creditNanos =
          Math.max(
              -cores * BURST_NANOS, Math.min(creditNanos, (cores - 1) * BURST_NANOS) - BURST_NANOS);
    }
  }

  /** A class is flooded when work waits for admission behind a question that is not quick. */
  void review(List<Permit> permits) {
    flooded.clear();
    permits.stream()
        .filter(p -> !p.admitted && p.workClass.isInteractive())
        .forEach(p -> flooded.add(p.workClass));
    flooded.removeIf(
        workClass ->
            permits.stream()
                .noneMatch(p -> p.workClass == workClass && p.questionNanos > QUICK_NANOS));
  }

  boolean appliesTo(WorkClass workClass) {
    return workClass.isInteractive() && creditNanos > 0 && !flooded.contains(workClass);
  }

  int weightOf(WorkClass workClass) {
    return appliesTo(workClass) ? WEIGHT : workClass.weight();
  }
}
