package io.cutcheck.cluster.scheduling;

import java.time.Duration;

/**
 * Bounds how long the {@link Protection} of ad-hoc queries and reads holds up other work. Anybody
 * may ask for those, and they may be endless. It is a token bucket of core time for all of them
 * together. Once it is empty, none of them is protected until it is full again, since the little
 * that comes in meanwhile would let none of them end.
 *
 * <p>The bucket grows each time that it has not sufficed, so every query ends, however long it is.
 * It must be filled all the same, so others keep their share.
 */
final class ReadersAllowance {
  private static final long LEAST_NANOS = Duration.ofMinutes(3).toNanos();

  /** It fills so many times more slowly than it empties, which leaves others four fifths. */
  private static final int REFILL_DIVISOR = 4;

  private static final int GROWTH_DIVISOR = 8;

  /** It is small again once no reader's work that has lost time has been here for so long. */
  private static final long FORGET_AFTER_NANOS = Duration.ofHours(1).toNanos();

  private long fullNanos = LEAST_NANOS;
  private long creditNanos = LEAST_NANOS;
  private long unneededNanos;
  private volatile boolean spent;

  void review(long elapsedNanos, boolean isNeeded) {
    unneededNanos = isNeeded ? 0 : unneededNanos + elapsedNanos;
    if (unneededNanos >= FORGET_AFTER_NANOS) {
      fullNanos = LEAST_NANOS;
    }
  }

  void refill(long elapsedNanos) {
    creditNanos = Math.min(fullNanos, creditNanos + elapsedNanos / REFILL_DIVISOR);
    spent = spent && creditNanos < fullNanos;
  }

  void charge(long nanos) {
    creditNanos = Math.max(0, creditNanos - nanos);
    if (creditNanos == 0 && !spent) {
      spent = true;
      fullNanos += fullNanos / GROWTH_DIVISOR;
    }
  }

  boolean isSpent() {
    return spent;
  }
}
