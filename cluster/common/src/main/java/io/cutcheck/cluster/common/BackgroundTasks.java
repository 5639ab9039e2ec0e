package io.cutcheck.cluster.common;

import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's background work on virtual threads. No failure ends a repeated task, and closing
 * interrupts all tasks. An {@link Error} in any other task is for {@link FatalErrors}: what that
 * task left undone, nothing would do.
 *
 * <p>It also carries the clock and the random numbers that this work uses, so that a simulation can
 * replace all three together.
 */
public final class BackgroundTasks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);

  /** A piece of work. An {@link IOException} is an expected part of outages. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Clock clock;
  private final ExecutorService threads;
  private final ThreadFactory nativeThreads;
  private final RandomGenerator random;

  /** With real time and real threads. */
  public BackgroundTasks() {
    this(
        Clock.SYSTEM,
        Thread.ofVirtual().uncaughtExceptionHandler(FatalErrors::uncaught).factory(),
        Thread.ofPlatform().daemon().name("native").factory(),
        new Random());
  }

  public BackgroundTasks(Clock clock, ThreadFactory threads, RandomGenerator random) {
    this(clock, threads, threads, random);
  }

  private BackgroundTasks(
      Clock clock, ThreadFactory threads, ThreadFactory nativeThreads, RandomGenerator random) {
    this.nativeThreads = nativeThreads;
    this.clock = clock;
    this.threads = Executors.newThreadPerTaskExecutor(threads);
    this.random = random;
  }

  public Clock clock() {
    return clock;
  }

  /** For a long call into a library, during which a virtual thread would keep its carrier. */
  public ThreadFactory nativeThreads() {
    return nativeThreads;
  }

  /** Safe for many threads, and not for secrets. */
  public RandomGenerator random() {
    return random;
  }

  /** Runs it now, and again after each pause. */
  public void repeat(String name, Duration pause, Task task) {
    Duration afterFailure = AFTER_FAILURE.plus(pause);
    once(
        name,
        () -> {
          while (!threads.isShutdown()) {
            clock.sleep(attemptRound(name, task) ? pause : afterFailure);
          }
        });
  }

  /** Runs it once. A failure is logged. */
  public void once(String name, Task task) {
    try {
      threads.execute(() -> attempt(name, task));
    } catch (RejectedExecutionException stopping) {
      LOG.debug("{} is not started: the node is stopping", name);
    } catch (OutOfMemoryError e) {
      FatalErrors.lost(Thread.currentThread(), e);
      throw e;
    }
  }

  /** Starts work whose result or failure the caller collects. Cancelling it interrupts it. */
  public <T> Future<T> submit(Callable<T> work) {
    try {
      return threads.submit(work);
    } catch (RejectedExecutionException stopping) {
      return CompletableFuture.failedFuture(new Unavailable("the node is stopping"));
    }
  }

  /** What submitted work has failed with. A bug or an error is thrown as it is. */
  public static IOException failureOf(ExecutionException e) {
    return switch (e.getCause()) {
      case IOException failure -> failure;
      case RuntimeException bug -> throw bug;
      case Error error -> throw error;
      default -> new Unavailable("the node is stopping", e);
    };
  }

  private static boolean attempt(String name, Task task) {
    try {
      task.run();
      return true;
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.debug("{} must wait: {}", name, e.toString());
    } catch (RuntimeException e) {
      report(name, e);
    }
    return false;
  }

  private static boolean attemptRound(String name, Task task) {
    try {
      return attempt(name, task);
    } catch (Error e) {
      FatalErrors.requireRecoverable(e);
      report(name, new IllegalStateException("a round ended in " + e, e));
      return false;
    }
  }

  private static void report(String name, RuntimeException failure) {
    Thread thread = Thread.currentThread();
    thread.setName(name);
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }

  public boolean isClosed() {
    return threads.isShutdown();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
