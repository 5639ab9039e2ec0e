package io.cutcheck.cluster.scheduling;

import io.cutcheck.query.meter.SafePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Runs one piece of heavy work on a thread of the {@link Processor}, under its {@link Permit}. */
public final class WorkerThread {
  private static final ScopedValue<SafePoint> OWN_SAFE_POINT = ScopedValue.newInstance();

  /**
   * The safe point of whichever worker calls it. The engine passes one safe point to all the
   * threads of a question, and each must wait for a core of its own.
   */
  public static final SafePoint SAFE_POINT =
      () -> OWN_SAFE_POINT.orElse(SafePoint.ON_INTERRUPT).reach();

  private static final Duration ASK_EVERY = Duration.ofMillis(200);
  private static final BooleanSupplier NEVER = () -> false;
  static final int NICENESS = 5;
  private static final int SPARE_NICENESS = 12;

  private WorkerThread() {}

  /**
   * Waits for the work, and releases its core. An interrupt cancels the work, and is thrown only
   * once that has stopped.
   *
   * @throws CancellationException if the permit was cancelled or preempted
   */
  public static <T> T call(Permit permit, Callable<T> work)
      throws IOException, InterruptedException {
    return call(permit, NEVER, work);
  }

  /** The same, but cancels the work soon after nobody waits for its result any more. */
  public static <T> T call(Permit permit, BooleanSupplier abandoned, Callable<T> work)
      throws IOException, InterruptedException {
    try {
      return run(
          permit,
          permit.workClass() == WorkClass.SPARE ? SPARE_NICENESS : NICENESS,
          abandoned,
          work);
    } finally {
      permit.releaseCore();
    }
  }

  /** The same for spare work that has a machine to itself, and that another machine waits for. */
  public static <T> T callAsHelper(Permit permit, BooleanSupplier abandoned, Callable<T> work)
      throws IOException, InterruptedException {
    try {
      return run(permit, NICENESS, abandoned, work);
    } finally {
      permit.releaseCore();
    }
  }

  /** Runs work on the core of another worker, which mostly waits and must wake at once. */
  public static <T> T callOnBehalfOf(Permit permit, Callable<T> work)
      throws IOException, InterruptedException {
    return run(permit, SPARE_NICENESS, NEVER, work);
  }

  /** Starts one more thread under a permit whose other threads wait meanwhile. */
  static <T> Started<T> start(Permit permit, Callable<T> work) {
    return start(permit, NICENESS, work);
  }

  private static <T> T run(Permit permit, int niceness, BooleanSupplier abandoned, Callable<T> work)
      throws IOException, InterruptedException {
    return start(permit, niceness, work).await(abandoned);
  }

  private static <T> Started<T> start(Permit permit, int niceness, Callable<T> work) {
    Processor processor = permit.scheduler.processor();
    var task =
        new FutureTask<>(
            () -> {
              permit.reach();
              LongSupplier clock = processor.clockOfThisThread().orElse(permit.clock::nanoTime);
              permit.meter.start(clock);
              try {
                return ScopedValue.where(OWN_SAFE_POINT, processor.safePoint(permit))
                    .call(work::call);
              } finally {
                permit.meter.end(clock);
              }
            });
    var ended = new CountDownLatch(1);
    processor.start(
        () -> {
          task.run();
          ended.countDown();
        },
        niceness);
    return new Started<>(permit, task, ended);
  }

  /** Work that is under way on its thread. A cancelled task counts as done before it has ended. */
  record Started<T>(Permit permit, FutureTask<T> task, CountDownLatch ended) {
    T await(BooleanSupplier abandoned) throws IOException, InterruptedException {
      try {
        if (NEVER.equals(abandoned)) {
          ended.await(); // A virtual thread's timer costs more switches than a small run's check.
        }
        while (!permit.clock.<Boolean>await(ASK_EVERY, ended::await)) {
          if (abandoned.getAsBoolean()) {
            permit.cancel();
          }
        }
        return task.get();
      } catch (InterruptedException e) {
        permit.cancel();
        task.cancel(true);
        ended.await();
        throw e;
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case IOException io -> throw io;
          case InterruptedException interrupted -> throw interrupted;
          case RuntimeException unchecked -> throw unchecked;
          case Error error -> throw error;
          default -> throw new IllegalStateException(e.getCause());
        }
      }
    }
  }
}
