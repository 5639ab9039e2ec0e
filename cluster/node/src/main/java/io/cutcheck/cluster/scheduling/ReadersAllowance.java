package io.cutcheck.cluster.scheduling;

import java.time.Duration;

/**
 * Bounds how long the {@link Protection} of ad-hoc queries and reads holds up other work. Anybody
 * may ask for those, and they may be endless. It is a token bucket of core time for all of them
 * together. Once it is empty, none of them is protected until it is full again, since the little
 * that comes in meanwhile would let none of them end.
 */
final class ReadersAllowance {
  private static final long FULL_NANOS = Duration.ofMinutes(3).toNanos();

  /** It fills so many times more slowly than it empties, which leaves others four fifths. */
  private static final int REFILL_DIVISOR = 4;

  private long creditNanos = FULL_NANOS;
  private volatile boolean spent;

  void refill(long elapsedNanos) {
    creditNanos = Math.min(FULL_NANOS, creditNanos + elapsedNanos / REFILL_DIVISOR);
    spent = spent && creditNanos < FULL_NANOS;
  }

  void charge(long nanos) {
    creditNanos = Math.max(0, creditNanos - nanos);
    spent = creditNanos == 0;
  }

  boolean isSpent() {
    return spent;
  }
}
