package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.disk.RunFolders;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * Reads all stored files slowly and in turn, to find damage that no reader would. Damage seldom
 * comes alone, and often with a crash, so it hurries after the node's start and after each find.
 */
final class Scrubber {
  private static final long BYTES_A_SECOND = 8 << 20;
  private static final long BYTES_A_SECOND_IN_A_HURRY = 64 << 20;

  /** Finding and opening a file costs about as much as reading so many bytes. */
  private static final long BYTES_A_FILE = 128 << 10;

  /** Waking costs more than reading a small file. */
  private static final long SHORTEST_REST_MILLIS = 1000;

  private static final Duration HURRY = Duration.ofMinutes(1);
  private static final Duration SHORTEST_ROUND = Duration.ofSeconds(15);

  private final LocalReplicas disk;
  private final BackgroundTasks tasks;
  private boolean begun;
  private int runsToSkip;
  private long owedMillis;
  private long damageSeen;
  private long alertedAtNanos;

  Scrubber(LocalReplicas disk, BackgroundTasks tasks) {
    this.tasks = tasks;
    this.disk = disk;
    alertedAtNanos = tasks.clock().nanoTime();
  }

  void scrubAll() throws IOException, InterruptedException {
    if (!disk.folders().isCounted()) {
      return;
    }
    // A node that restarts often must not always begin with the same ones.
    runsToSkip = begun ? 0 : tasks.random().nextInt(Math.max(1, disk.folders().runs()));
    begun = true;
    long start = tasks.clock().nanoTime();
    disk.folders().forEachRun(this::scrub);
    Duration rest = SHORTEST_ROUND.minus(tasks.clock().since(start));
    if (rest.isPositive()) {
      tasks.clock().sleep(rest);
    }
  }

  private void scrub(List<FileName> files) throws InterruptedException {
    if (runsToSkip > 0) {
      runsToSkip--;
      return;
    }
    for (FileName file : files) {
      long bytes = RunFolders.sizeOf(disk.folders().path(file));
      long start = tasks.clock().nanoTime();
      disk.toRead(file);
      long restMillis = 1000 * bytes / bytesASecond() - tasks.clock().since(start).toMillis();
      owedMillis += Math.max(1000 * BYTES_A_FILE / bytesASecond(), restMillis);
      if (owedMillis >= SHORTEST_REST_MILLIS) {
        tasks.clock().sleep(Duration.ofMillis(owedMillis));
        owedMillis = 0;
      }
    }
  }

  private long bytesASecond() {
    if (damageSeen != disk.damaged()) {
      damageSeen = disk.damaged();
      alertedAtNanos = tasks.clock().nanoTime();
    }
    return tasks.clock().hasElapsed(HURRY, alertedAtNanos)
        ? BYTES_A_SECOND
        : BYTES_A_SECOND_IN_A_HURRY;
  }
}
