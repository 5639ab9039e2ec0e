package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Lets threads wait, by the clock's time, for a condition that other threads bring about. */
public final class ConditionWaiter {
  private final Clock clock;
  private final AtomicReference<CountDownLatch> next = new AtomicReference<>(new CountDownLatch(1));

  public ConditionWaiter(Clock clock) {
    this.clock = clock;
  }

  /** To be called after every change of a condition. */
  public void fire() {
    next.getAndSet(new CountDownLatch(1)).countDown();
  }

  /** Returns whether it holds. */
  public boolean await(Duration limit, BooleanSupplier condition) throws InterruptedException {
    for (long start = clock.nanoTime(); ; ) {
      CountDownLatch change = next.get();
      if (condition.getAsBoolean()) {
        return true;
      }
      if (clock.hasElapsed(limit, start)) {
        return false;
      }
      clock.await(limit.minus(clock.since(start)), change::await);
    }
  }
}
