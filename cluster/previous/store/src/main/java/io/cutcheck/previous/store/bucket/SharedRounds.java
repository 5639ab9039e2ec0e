package io.cutcheck.previous.store.bucket;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Does a piece of work once for all who ask at about the same time. Rounds may overlap, so one that
 * hangs holds up no later caller.
 */
final class SharedRounds {
  private final BackgroundTasks tasks;
  private final Duration apart;
  private final BackgroundTasks.Task work;
  private final ReentrantLock lock = new ReentrantLock();

  /** The round that has not begun yet, if anybody waits for one. */
  private Future<Void> next;

  private volatile long begunNanos;

  SharedRounds(BackgroundTasks tasks, Duration apart, BackgroundTasks.Task work) {
    this.tasks = tasks;
    this.apart = apart;
    this.work = work;
    begunNanos = tasks.clock().nanoTime() - apart.toNanos();
  }

  /** Returns once a round has succeeded that began after this call. */
  void await() throws IOException {
    try {
      join().get();
    } catch (ExecutionException e) {
      throw new Unavailable(e.getCause().getMessage(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the call was interrupted", e);
    }
  }

  private Future<Void> join() {
    lock.lock();
    try {
      if (next == null) {
        next = tasks.submit(this::round);
      }
      return next;
    } finally {
      lock.unlock();
    }
  }

  private Void round() throws IOException, InterruptedException {
    try {
      Duration early = apart.minus(tasks.clock().since(begunNanos));
      if (early.isPositive()) {
        tasks.clock().sleep(early);
      }
    } finally {
      lock.lock();
      begunNanos = tasks.clock().nanoTime();
      next = null;
      lock.unlock();
    }
    work.run();
    return null;
  }
}
