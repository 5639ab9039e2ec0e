package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs independent tasks on so many threads, the caller's among them. */
public record ParallelTasks(int threads) {
  /**
   * Starts the tasks in order, and returns when all have ended. After one throws, no more are
   * started, and the caller gets that exception. If any lacked memory, which can make the others
   * fail in any way, it gets a plain {@link OutOfMemoryError}.
   */
  public void run(List<Runnable> tasks) {
    var next = new AtomicInteger();
    // Made beforehand, since the heap may be full when they are needed.
    var failures = new Throwable[Math.max(threads, 1) + 1];
    var failed = new AtomicInteger();
    Runnable worker =
        () -> {
          try {
            for (int task; failed.get() == 0 && (task = next.getAndIncrement()) < tasks.size(); ) {
              tasks.get(task).run();
            }
          } catch (RuntimeException | Error e) {
            failures[failed.getAndIncrement()] = e;
          }
        };
    var started = new ArrayList<Thread>(threads);
    try {
      while (started.size() + 1 < Math.min(threads, tasks.size())) {
        started.add(Thread.ofPlatform().daemon().name("parallel-task").start(worker));
      }
    } catch (OutOfMemoryError e) {
      // Those already started must end first, or they would keep the heap full.
      failures[failed.getAndIncrement()] = e;
    }
    worker.run();
    // Neither a method reference nor an iterator: both allocate, and the heap may be full.
    for (int i = 0; i < started.size(); i++) {
      join(started.get(i));
    }
    for (int i = 0; i < failed.get(); i++) {
      Fault fault = Fault.of(failures[i]);
      if (fault.isOfMemory()) {
        throw fault.cause() instanceof OutOfMemoryError it
            ? it
            : new OutOfMemoryError(fault.cause().toString());
      }
    }
    if (failures[0] instanceof Error error) {
      throw error;
    } else if (failures[0] instanceof RuntimeException exception) {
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
