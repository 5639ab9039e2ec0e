package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Clock;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Gives repair and catching up their share of a node. While the node is busy checking, the copies
 * that it sends and receives for them move at one rate between them. An idle node is not limited.
 *
 * <p>The share is a rate of bytes, and not a turn on a core, because a copy takes two nodes at once
 * and much of its cost is in their kernels. The slower side sets the pace.
 */
final class RepairThrottle {
  private final Clock clock;
  private volatile BooleanSupplier busy = () -> false;
  private long bytesASecond;
  private long freeAtNanos;

  RepairThrottle(Clock clock) {
    this.clock = clock;
    this.freeAtNanos = clock.nanoTime();
  }

  synchronized void limit(long rate, BooleanSupplier whileBusy) {
    bytesASecond = rate;
    busy = whileBusy;
  }

  InputStream paced(InputStream source) {
    return new FilterInputStream(source) {
      @Override
      public int read(byte[] buffer, int from, int length) throws IOException {
        int count = super.read(buffer, from, length);
        if (count > 0 && busy.getAsBoolean()) {
          try {
            clock.sleep(delayFor(count));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the copy was cancelled");
          }
        }
        return count;
      }
    };
  }

  /** A reader waits for the bytes of those before it. Its own delay the next. */
  private synchronized Duration delayFor(int bytes) {
    long now = clock.nanoTime();
    long delay = Math.max(0, freeAtNanos - now);
    freeAtNanos = now + delay + Duration.ofSeconds(bytes).toNanos() / bytesASecond;
    return Duration.ofNanos(delay);
  }
}
