package io.cutcheck.cluster.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.cutcheck.query.meter.SafePoint;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * Runs one piece of heavy work on a thread of the operating system, under its {@link Permit}. On
 * Linux the thread lowers its own priority, which Java's thread priorities don't do, so that on a
 * single core ZooKeeper and the HTTP server still run at once.
 */
public final class WorkerThread {
  private static final ScopedValue<Permit> PERMIT = ScopedValue.newInstance();

  /**
   * The safe point of whichever worker calls it. The engine passes one safe point to all the
   * threads of a question, and each must wait for a core of its own.
   */
  public static final SafePoint SAFE_POINT =
      () -> (PERMIT.isBound() ? PERMIT.get() : SafePoint.ON_INTERRUPT).reach();

  private static final long STACK_BYTES = 16 << 20;
  private static final Duration ASK_EVERY = Duration.ofMillis(200);
  private static final int NICENESS = 5;
  private static final int SPARE_NICENESS = 12;
  private static final MethodHandle GETTID = function("gettid", FunctionDescriptor.of(JAVA_INT));
  private static final MethodHandle SETPRIORITY =
      function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private WorkerThread() {}

  /**
   * Waits for the work, and releases its core. An interrupt cancels the work, and is thrown only
   * once that has stopped.
   *
   * @throws CancellationException if the permit was cancelled or preempted
   */
  public static <T> T call(Permit permit, Callable<T> work)
      throws IOException, InterruptedException {
    return call(permit, () -> false, work);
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

  /** Runs work on the core of another worker, which mostly waits and must wake at once. */
  public static <T> T callOnBehalfOf(Permit permit, Callable<T> work)
      throws IOException, InterruptedException {
    return run(permit, SPARE_NICENESS, () -> false, work);
  }

  private static <T> T run(Permit permit, int niceness, BooleanSupplier abandoned, Callable<T> work)
      throws IOException, InterruptedException {
    var task =
        new FutureTask<>(
            () -> {
              lowerPriority(niceness);
              permit.reach();
              return ScopedValue.where(PERMIT, permit).call(work::call);
            });
    Thread thread = Thread.ofPlatform().name("worker").daemon().stackSize(STACK_BYTES).start(task);
    try {
      while (!thread.join(ASK_EVERY)) {
        if (abandoned.getAsBoolean()) {
          permit.cancel();
        }
      }
      return task.get();
    } catch (InterruptedException e) {
      permit.cancel();
      thread.interrupt();
      thread.join();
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

  private static void lowerPriority(int niceness) {
    if (GETTID != null && SETPRIORITY != null) {
      try {
        SETPRIORITY.invokeWithArguments(0, GETTID.invokeWithArguments(), niceness);
      } catch (Throwable e) {
        LoggerFactory.getLogger(WorkerThread.class).debug("can't set a thread's priority", e);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, FunctionDescriptor signature) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(f -> linker.downcallHandle(f, signature))
        .orElse(null);
  }
}
