package io.cutcheck.cluster.keeper.election;

import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.keeper.LogContext;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;

/**
 * Times the same small piece of work on any keeper, so that they can be compared: one read of the
 * bucket, and many short naps, each of which needs a core to end. It changes nothing.
 */
final class PaceProbe {
  /** What a keeper gets that fails, or takes longer. */
  static final Duration LIMIT = Duration.ofMillis(600);

  private static final int NAPS = 50;
  private static final Duration NAP = Duration.ofMillis(1);

  private final LogContext context;

  PaceProbe(LogContext context) {
    this.context = context;
  }

  Duration run() throws InterruptedException {
    Clock clock = context.clock();
    long start = clock.nanoTime();
    var done = new CountDownLatch(1);
    Future<?> work =
        context
            .tasks()
            .submit(
                () -> {
                  work();
                  done.countDown();
                  return null;
                });
    try {
      return clock.await(LIMIT, done::await) && !clock.hasElapsed(LIMIT, start)
          ? clock.since(start)
          : LIMIT;
    } finally {
      work.cancel(true);
    }
  }

  private void work() throws IOException, InterruptedException {
    if (context.archive() instanceof BucketArchive bucket
        && context.replica().recent().last().orElse(null) instanceof LogBlock last) {
      bucket.has(last.home(), last.id().jumpTo(Long.MAX_VALUE)); // No block, so no bytes.
    }
    for (int i = 0; i < NAPS; i++) {
      context.clock().sleep(NAP);
    }
  }
}
