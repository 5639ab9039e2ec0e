package io.cutcheck.cluster;

import io.cutcheck.cluster.common.FatalErrors;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Has a node prove that it still works after its heap was exhausted. The error strikes whichever
 * thread allocates next, and the libraries swallow it and go on without that thread. So nothing
 * reports it, but the JVM clears all soft references first.
 */
public final class HeapWatchdog {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Longer than an election and a new session take. Counted, so a pause is not taken for them. */
  static final int MOST_FAILURES = 15;

  static final int TICKS_OF_PROBATION = 120;

  private final BooleanSupplier works;
  private SoftReference<Object> canary = new SoftReference<>(new Object());
  private int probation;
  private int failures;

  HeapWatchdog(BooleanSupplier works) {
    this.works = works;
  }

  /** Watches until the process ends. */
  public static void start(Callable<Boolean> works) {
    Thread.ofPlatform()
        .name("heap watchdog")
        .daemon()
        .uncaughtExceptionHandler(FatalErrors::lost)
        .start(new HeapWatchdog(() -> answersInTime(works))::watch);
  }

  private void watch() {
    while (failures < MOST_FAILURES && !Thread.currentThread().isInterrupted()) {
      try {
        Thread.sleep(TICK);
        boolean exhausted = canary.get() == null;
        if (exhausted) {
          canary = new SoftReference<>(new Object());
        }
        tick(exhausted);
      } catch (OutOfMemoryError e) {
        failures++;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    throw new IllegalStateException(
        "the node has not worked since it ran out of memory; it may need a larger heap");
  }

  /** Returns whether there is still hope. */
  boolean tick(boolean exhausted) {
    if (exhausted) {
      probation = TICKS_OF_PROBATION;
    }
    if (probation > 0 && !works.getAsBoolean()) {
      failures++;
    } else {
      probation = Math.max(0, probation - 1);
      failures = 0;
    }
    return failures < MOST_FAILURES;
  }

  private static boolean answersInTime(Callable<Boolean> works) {
    var answer = new FutureTask<>(works);
    Thread.startVirtualThread(answer);
    try {
      return answer.get(TICK.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      answer.cancel(true);
      return false;
    }
  }
}
