package io.cutcheck.cluster.scheduling;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Lets tasks that have no checkpoints take turns under one permit, and lose nothing. A task that is
 * {@linkplain #suspend suspended} keeps its thread, and so its stack, while another thread goes on
 * with the loop. Only the thread with the baton computes, as with coroutines.
 *
 * <p>A suspended task's memory counts as {@link WorkClass#SPARE} work. So it is granted only if
 * nobody else wants it, and the task is cancelled as soon as somebody does.
 */
public final class Relay {
  private static final int MOST_SUSPENDED = 3;
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  private record Suspended(Semaphore baton, Permit memory) {}

  private final Permit permit;
  private final Consumer<Relay> loop;
  private final Map<Integer, Suspended> suspended = new HashMap<>();
  private final Queue<WorkerThread.Started<Void>> others = new ConcurrentLinkedQueue<>();
  private volatile Thread runner;
  private volatile boolean ended;

  private Relay(Permit permit, Consumer<Relay> loop) {
    this.permit = permit;
    this.loop = loop;
  }

  /**
   * Runs the loop, first on the permit's worker thread, and returns once all threads have ended.
   *
   * @param loop does one task after another, for as long as its thread {@link #hasBaton}. Before it
   *     begins one, it tries to {@link #resume} it
   */
  public static void run(Permit permit, Consumer<Relay> loop)
      throws IOException, InterruptedException {
    var relay = new Relay(permit, loop);
    try {
      relay.runLoop();
    } finally {
      relay.joinOthers();
    }
  }

  public boolean hasBaton() {
    return runner == Thread.currentThread();
  }

  /** Passes the baton to that task, if it is suspended. */
  public synchronized boolean resume(int task) {
    Suspended waiting = suspended.remove(task);
    if (waiting != null) {
      runner = null;
      waiting.memory.close();
      waiting.baton.release();
    }
    return waiting != null;
  }

  /**
   * Lets the next task go on, and waits until the turn comes back to this one.
   *
   * @param bytes what the task holds meanwhile
   * @throws CancellationException if there is no memory for that, or the permit is stopped. Unless
   *     the thread still has the baton, it must then leave the loop
   */
  public void suspend(int task, int next, long bytes) {
    Suspended self = handOn(task, next, bytes);
    try (Permit memory = self.memory) {
      while (!permit.clock.<Boolean>await(LOOK_EVERY, self.baton::tryAcquire)) {
        if ((memory.stop != null || permit.stop != null || ended) && giveUp(task)) {
          throw new CancellationException("its memory is needed");
        }
      }
      synchronized (this) {
        runner = Thread.currentThread();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      permit.cancel();
      throw new CancellationException("interrupted");
    }
  }

  /** Whoever takes the baton needs this lock first. */
  private synchronized Suspended handOn(int task, int next, long bytes) {
    boolean resumed = resume(next); // First, so that this one can have its memory.
    Permit memory = permit.scheduler.request(WorkClass.SPARE, bytes, 0);
    try {
      memory.releaseCore();
      if (!memory.admitted || suspended.size() >= MOST_SUSPENDED) {
        throw new CancellationException("there is no room to suspend it");
      }
      if (!resumed) {
        others.add(WorkerThread.start(permit, this::runLoop));
        runner = null;
      }
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    }
    var self = new Suspended(new Semaphore(0), memory);
    suspended.put(task, self);
    return self;
  }

  /** False if the baton is on its way. */
  private synchronized boolean giveUp(int task) {
    return suspended.remove(task) != null;
  }

  private Void runLoop() {
    synchronized (this) {
      runner = Thread.currentThread();
    }
    try {
      loop.accept(this);
      return null;
    } finally {
      // A loop that has failed must not leave the suspended tasks waiting for ever.
      if (hasBaton()) {
        ended = true;
      }
    }
  }

  private void joinOthers() throws IOException, InterruptedException {
    for (WorkerThread.Started<Void> other; (other = others.poll()) != null; ) {
      other.await(() -> false);
    }
  }
}
