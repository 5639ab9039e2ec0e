package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.scratch.DiskActivity;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * Keeps repair from waiting for this node's disk while that hangs. The asking node can't tell a
 * hang from a throttled copy, and has only a few workers, so it is this node that gives up.
 */
public final class StallGuard {
  private static final Duration STALLED_AFTER = Duration.ofSeconds(6);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Or a disk that is very slow, and does not quite hang, would hold up each run in turn. */
  private static final Duration NO_NEW_COPIES_FOR = Duration.ofSeconds(30);

  private final DiskActivity disk;
  private final BackgroundTasks tasks;
  private volatile Long stalledAtNanos;

  public StallGuard(DiskActivity disk, BackgroundTasks tasks) {
    this.disk = disk;
    this.tasks = tasks;
  }

  /** Work that is given up on goes on, since interrupting a call that hangs would hang too. */
  public <T> T call(boolean isNewCopy, Callable<T> work) throws IOException, InterruptedException {
    if (disk.isLateBy(STALLED_AFTER)
        || isNewCopy
            && stalledAtNanos instanceof Long at
            && !tasks.clock().hasElapsed(NO_NEW_COPIES_FOR, at)) {
      throw stalled();
    }
    var done = new CountDownLatch(1);
    Future<T> result =
        tasks.submit(
            () -> {
              try {
                return work.call();
              } finally {
                done.countDown();
              }
            });
    // It must be seen twice, since a pause of the whole process looks the same at first.
    for (int seen = 0; !result.isDone() && !tasks.clock().await(LOOK_EVERY, done::await); ) {
      seen = disk.isLateBy(STALLED_AFTER) ? seen + 1 : 0;
      if (seen == 2) {
        stalledAtNanos = tasks.clock().nanoTime();
        throw stalled();
      }
    }
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw BackgroundTasks.failureOf(e);
    }
  }

  private static Unavailable stalled() {
    return new Unavailable("this node's disk hangs, or is very slow");
  }
}
