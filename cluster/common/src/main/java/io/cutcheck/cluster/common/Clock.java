package io.cutcheck.cluster.common;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The source of time, and of every wait with a time limit. Tests replace it with virtual time. */
public interface Clock {
  Clock SYSTEM = new SystemClock();

  /** A blocking call with a time limit, such as {@code queue::poll} or {@code latch::await}. */
  interface TimedWait<T> {
    T upTo(long time, TimeUnit unit) throws InterruptedException;
  }

  /** For measuring elapsed time, as {@link System#nanoTime}. */
  long nanoTime();

  /** The time of day. It may jump, so it is only for people to read. */
  Instant now();

  void sleep(Duration time) throws InterruptedException;

  /** Makes the blocking call, with the limit measured by this clock, and returns its result. */
  <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException;

  /** The time elapsed since an earlier {@link #nanoTime}. */
  default Duration since(long nanoTime) {
    return Duration.ofNanos(nanoTime() - nanoTime);
  }

  /** Whether at least this much time has elapsed since an earlier {@link #nanoTime}. */
  default boolean hasElapsed(Duration time, long sinceNanos) {
    return since(sinceNanos).compareTo(time) >= 0;
  }
}
