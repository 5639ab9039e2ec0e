package io.cutcheck.cluster.common;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The machine's own clock. */
final class SystemClock implements Clock {
  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public void sleep(Duration time) throws InterruptedException {
    Thread.sleep(time);
  }

  @Override
  public <T> T await(Duration limit, TimedWait<T> wait) throws InterruptedException {
    return wait.upTo(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS);
  }
}
