package io.cutcheck.cluster.search;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;

/**
 * The further threads of one search. Each computes only while it has a core that nothing else
 * wants.
 */
final class SpareThreads implements AutoCloseable {
  private final Scheduler scheduler;
  private final BackgroundTasks tasks;
  private final List<Permit> permits = new ArrayList<>();

  SpareThreads(Scheduler scheduler, BackgroundTasks tasks) {
    this.scheduler = scheduler;
    this.tasks = tasks;
  }

  int cores() {
    return scheduler.cores();
  }

  synchronized void start(Callable<Void> work) {
    Permit permit = scheduler.request(WorkClass.SPARE, 0, 0);
    permits.add(permit);
    run(
        () -> {
          try (permit) {
            WorkerThread.call(permit, work);
          }
        });
  }

  /** Starts a thread that uses the core of a worker which mostly waits. */
  void startOnBehalfOf(Permit permit, Callable<Void> work) {
    run(() -> WorkerThread.callOnBehalfOf(permit, work));
  }

  private void run(BackgroundTasks.Task thread) {
    tasks.once(
        "a search's thread",
        () -> {
          try {
            thread.run();
          } catch (CancellationException _) {
            // The search has ended, or has been stopped.
          }
        });
  }

  @Override
  public synchronized void close() {
    permits.forEach(Permit::cancel);
  }
}
