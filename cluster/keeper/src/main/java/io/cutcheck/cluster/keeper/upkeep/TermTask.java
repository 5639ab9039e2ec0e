package io.cutcheck.cluster.keeper.upkeep;

import io.cutcheck.cluster.common.BackgroundTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Work that a leader repeats beside its loop, until its term ends. */
final class TermTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TermTask.class);

  private final CountDownLatch ended = new CountDownLatch(1);

  TermTask(BackgroundTasks tasks, String name, Duration pause, BackgroundTasks.Task task) {
    tasks.once(
        name,
        () -> {
          do {
            try {
              task.run();
            } catch (IOException e) {
              LOG.warn("{} must wait: {}", name, e.getMessage());
            }
          } while (!tasks.clock().await(pause, ended::await));
        });
  }

  /** A round that is under way goes on. */
  @Override
  public void close() {
    ended.countDown();
  }
}
