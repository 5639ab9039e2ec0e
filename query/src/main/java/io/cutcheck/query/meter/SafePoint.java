package io.cutcheck.query.meter;

import java.util.concurrent.CancellationException;

/**
 * A hook that running work calls every few milliseconds, so that whoever schedules the work can
 * pause or cancel it. It can delay a verdict or prevent it, but never change it.
 */
@FunctionalInterface
public interface SafePoint {
  /** Never pauses, and cancels only when the thread is interrupted. */
  SafePoint ON_INTERRUPT =
      () -> {
        if (Thread.currentThread().isInterrupted()) {
          throw new CancellationException("interrupted");
        }
      };

  /**
   * Returns when the work may go on. All threads that work on the question call it.
   *
   * @throws CancellationException if the work must stop
   */
  void reach();
}
