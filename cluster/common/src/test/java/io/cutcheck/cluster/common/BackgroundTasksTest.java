package io.cutcheck.cluster.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundTasksTest {
  @Test
  void noErrorEndsARepeatedTask() throws InterruptedException {
    var errors =
        new ConcurrentLinkedQueue<Error>(
            List.of(new StackOverflowError(), new NoClassDefFoundError(), new OutOfMemoryError()));
    var wentOn = new CountDownLatch(1);

    try (var tasks = new BackgroundTasks()) {
      tasks.repeat(
          "a task",
          Duration.ofMillis(1),
          () -> {
            if (errors.poll() instanceof Error error) {
              throw error;
            }
            wentOn.countDown();
          });

      assertThat(wentOn.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
