package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Clock;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Gives repair and catching up their share of a node: all the time in which a core has nothing else
 * to do, and otherwise one rate of bytes for the copies that it sends and receives between them.
 *
 * <p>The share is a rate of bytes, and not a turn on a core, because a copy takes two nodes at once
 * and much of its cost is in their kernels. The slower side sets the pace. A copy moves in bursts,
 * since a trickle of small packets costs those kernels several times as much.
 */
final class RepairThrottle {
  /** A burst has the bytes of this much time. */
  private static final Duration BURST = Duration.ofSeconds(1);

  /** However many copies share the rate, none may pass for silent. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final Clock clock;
  private volatile BooleanSupplier busy = () -> false;
  private volatile long burstBytes = Long.MAX_VALUE;
  private long bytesLeftInBurst;
  private long nextBurstAtNanos;

  RepairThrottle(Clock clock) {
    this.clock = clock;
    this.nextBurstAtNanos = clock.nanoTime();
  }

  void limit(long bytesASecond, BooleanSupplier whileBusy) {
    burstBytes = Math.max(1, bytesASecond * BURST.toMillis() / 1000);
    busy = whileBusy;
  }

  InputStream paced(InputStream source) {
    return new FilterInputStream(source) {
      @Override
      public int read(byte[] buffer, int from, int length) throws IOException {
        int count = super.read(buffer, from, length);
        if (count > 0) {
          awaitShare(count);
        }
        return count;
      }
    };
  }

  private void awaitShare(int bytes) throws InterruptedIOException {
    long start = clock.nanoTime();
    try {
      while (busy.getAsBoolean() && !take(bytes, clock.hasElapsed(LONGEST_PAUSE, start))) {
        clock.sleep(LOOK_EVERY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the copy was cancelled");
    }
  }

  /** What overdraws a burst is taken from the next ones. */
  private synchronized boolean take(int bytes, boolean overdue) {
    if (clock.nanoTime() - nextBurstAtNanos >= 0) {
      nextBurstAtNanos = clock.nanoTime() + BURST.toNanos();
      bytesLeftInBurst = Math.min(0, bytesLeftInBurst) + burstBytes;
    }
    boolean granted = overdue || bytesLeftInBurst > 0;
    bytesLeftInBurst -= granted ? bytes : 0;
    return granted;
  }
}
