package io.cutcheck.cluster.jobs;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.slf4j.LoggerFactory;

/**
 * A thread of the operating system for one piece of heavy work. On Linux it lowers its own
 * priority, which Java's thread priorities don't do, so that on a single core the keeper, the HTTP
 * server and ad-hoc queries still get their turn at once.
 */
public final class Worker {
  private static final long STACK_BYTES = 16 << 20;
  private static final MethodHandle GETTID = function("gettid", FunctionDescriptor.of(JAVA_INT));
  private static final MethodHandle SETPRIORITY =
      function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private Thread thread;
  private int threadId;

  /** Waits for the work, also after an interrupt, which is passed on to it. */
  public <T> T call(Priority priority, Callable<T> work) throws IOException, InterruptedException {
    var task =
        new FutureTask<>(
            () -> {
              attach(Thread.currentThread());
              try {
                lower(priority);
                return work.call();
              } finally {
                attach(null);
              }
            });
    Thread started = Thread.ofPlatform().name("worker").daemon().stackSize(STACK_BYTES).start(task);
    try {
      return task.get();
    } catch (InterruptedException e) {
      started.interrupt();
      started.join();
      throw e;
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException io -> throw io;
        case InterruptedException interrupted -> throw interrupted;
        case RuntimeException bug -> throw bug;
        case Error error -> throw error;
        default -> throw new IllegalStateException(e.getCause());
      }
    }
  }

  /** A priority can only go down. */
  synchronized void lower(Priority priority) {
    if (threadId != 0 && priority.niceness() > 0) {
      invoke(SETPRIORITY, 0, threadId, priority.niceness());
    }
  }

  synchronized void interrupt() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private synchronized void attach(Thread running) {
    thread = running;
    threadId = running == null || GETTID == null || SETPRIORITY == null ? 0 : invoke(GETTID);
  }

  private static int invoke(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      LoggerFactory.getLogger(Worker.class).debug("can't set a thread's priority", e);
      return 0;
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
