package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Runs independent tasks on so many threads, the caller's among them. */
public record ParallelTasks(int threads) {
  /**
   * Starts the tasks in order, and returns when all have ended. After one throws, no more are
   * started, and the caller gets that exception.
   */
  public void run(List<Runnable> tasks) {
    var next = new AtomicInteger();
    var failure = new AtomicReference<Throwable>();
    failure.compareAndSet(
        null, null); // The first call allocates, so it is made while there is room.
    Runnable worker =
        () -> {
          try {
            for (int task;
                failure.get() == null && (task = next.getAndIncrement()) < tasks.size(); ) {
              tasks.get(task).run();
            }
          } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          }
        };
    var started = new ArrayList<Thread>(threads);
    try {
      while (started.size() + 1 < Math.min(threads, tasks.size())) {
        started.add(Thread.ofPlatform().daemon().name("parallel-task").start(worker));
      }
    } catch (OutOfMemoryError e) {
      // Those already started must end first, or they would keep the heap full.
      failure.compareAndSet(null, e);
    }
    worker.run();
    // Neither a method reference nor an iterator: both allocate, and the heap may be full.
    for (int i = 0; i < started.size(); i++) {
      join(started.get(i));
    }
    if (failure.get() instanceof Error error) {
      throw error;
    } else if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
  }

  /** An interrupt is passed on to the thread, and kept for the caller. */
  private static void join(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        interrupted = true;
        thread.interrupt();
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
