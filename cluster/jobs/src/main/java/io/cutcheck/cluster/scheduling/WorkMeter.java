package io.cutcheck.cluster.scheduling;

import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Adds up the computing that one permit's threads have been given, also while they hang. */
final class WorkMeter {
  /** By each thread's clock, what that showed at the start. */
  private final Map<LongSupplier, Long> started = new IdentityHashMap<>(2);

  private long endedNanos;

  synchronized void start(LongSupplier clock) {
    started.put(clock, clock.getAsLong());
  }

  synchronized void end(LongSupplier clock) {
    endedNanos += clock.getAsLong() - started.remove(clock);
  }

  synchronized Duration total() {
    return Duration.ofNanos(
        endedNanos
            + started.entrySet().stream()
                .mapToLong(it -> it.getKey().getAsLong() - it.getValue())
                .sum());
  }
}
