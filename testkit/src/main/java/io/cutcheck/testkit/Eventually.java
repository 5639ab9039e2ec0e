package io.cutcheck.testkit;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Polls until a condition is true, for tests that wait on real processes. */
public final class Eventually {
  /** Ample on two busy cores. It is no measure of speed. */
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  private Eventually() {}

  public static void holds(String what, Callable<Boolean> condition) {
    holds(what, PATIENCE, condition);
  }

  /** A condition that throws counts as not true yet. */
  public static void holds(String what, Duration limit, Callable<Boolean> condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    Exception last = null;
    while (System.nanoTime() - deadline < 0) {
      try {
        Thread.sleep(50);
        if (condition.call()) {
          return;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new AssertionError("interrupted while waiting for " + what, e);
      } catch (Exception e) {
        last = e;
      }
    }
    throw new AssertionError("waited " + limit.toSeconds() + " s in vain for " + what, last);
  }
}
