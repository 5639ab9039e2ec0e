package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.BackgroundTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Reads all stored files slowly and in turn, to find damage that no reader would. No run waits for
 * longer than one reading of the whole disk.
 */
final class Scrubber {
  private static final long BYTES_A_SECOND = 8 << 20;
  private static final long ROUND_MILLIS = 15_000;

  private final LocalReplicas disk;
  private final BackgroundTasks tasks;
  private final SequencedSet<String> line = new LinkedHashSet<>();

  Scrubber(LocalReplicas disk, BackgroundTasks tasks) {
    this.tasks = tasks;
    this.disk = disk;
  }

  /** Reads no run twice, and rests if there are too few to fill the stint. */
  void scrubForAWhile() throws InterruptedException {
    var runs = new ArrayList<>(disk.runs());
    // A node that restarts often must not always begin with the same ones.
    Collections.shuffle(runs, tasks.random());
    line.retainAll(Set.copyOf(runs));
    line.addAll(runs);
    long millisLeft = ROUND_MILLIS;
    for (int unread = line.size(); unread > 0 && millisLeft > 0; unread--) {
      String run = line.removeFirst();
      line.add(run);
      long millis = 1 + 1000 * disk.scrub(run) / BYTES_A_SECOND;
      millisLeft -= millis;
      tasks.clock().sleep(Duration.ofMillis(millis));
    }
    tasks.clock().sleep(Duration.ofMillis(Math.max(0, millisLeft)));
  }
}
