package io.cutcheck.cluster.common;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's background threads. No failure ends a loop, and closing ends them all. */
public final class BackgroundTasks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);

  /** A piece of work. An {@link IOException} is an expected part of outages. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Runs it now, and again after each pause. */
  public void repeat(String name, Duration pause, Task task) {
    once(
        name,
        () -> {
          while (!threads.isShutdown()) {
            Thread.sleep(attempt(name, task) ? pause : AFTER_FAILURE.plus(pause));
          }
        });
  }

  public void once(String name, Task task) {
    try {
      threads.execute(() -> attempt(name, task));
    } catch (RejectedExecutionException stopping) {
      LOG.debug("{} is not started: the node is stopping", name);
    }
  }

  private static boolean attempt(String name, Task task) {
    try {
      task.run();
      return true;
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.debug("{} must wait: {}", name, e.toString());
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.error("{} failed", name, e);
    }
    return false;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
