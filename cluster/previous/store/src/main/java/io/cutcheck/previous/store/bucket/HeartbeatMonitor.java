package io.cutcheck.previous.store.bucket;

import io.cutcheck.cluster.common.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Tells whether another cluster is alive, by watching its heartbeat in the bucket. Only changes
 * count, timed by this node's own monotonic clock, so no two clocks need agree.
 */
final class HeartbeatMonitor {
  /** Ten heartbeats, which is also enough for a node to restart. */
  static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

  /** After a longer gap between looks, the silence may have been the object store's. */
  private static final Duration LONGEST_GAP = LONGEST_SILENCE.dividedBy(2);

  /**
   * A sign of life. The nonce makes it differ from all earlier ones.
   *
   * @param readsNotes false for an older version, which knows nothing of a lost deletion
   */
  record Heartbeat(String node, long nonce, boolean readsNotes) {}

  /** What the looks so far have shown. */
  enum Pulse {
    UNKNOWN,
    BEATING,
    SILENT
  }

  /** The latest heartbeat of a catalog's cluster, and since when this node has seen no other. */
  record Observation(String catalog, Optional<Heartbeat> heartbeat, long sinceNanos, Pulse pulse) {}

  private final BucketLayout layout;
  private final Clock clock;
  private final ReentrantLock lock = new ReentrantLock();
  private Observation last;
  private long lookedAtNanos;

  HeartbeatMonitor(BucketLayout layout) {
    this.layout = layout;
    this.clock = layout.tasks().clock();
  }

  /** Reads the heartbeat of that catalog's cluster once more. */
  Observation look(String catalog) throws IOException {
    lock.lock();
    try {
      long askedAtNanos = clock.nanoTime();
      Optional<Heartbeat> heartbeat =
          layout.read(BucketLayout.heartbeatOf(catalog), Heartbeat.class);
      if (last == null
          || !last.catalog().equals(catalog)
          || clock.hasElapsed(LONGEST_GAP, lookedAtNanos)) {
        last = new Observation(catalog, heartbeat, clock.nanoTime(), Pulse.UNKNOWN);
      } else if (!last.heartbeat().equals(heartbeat)) {
        last = new Observation(catalog, heartbeat, clock.nanoTime(), Pulse.BEATING);
      } else if (askedAtNanos - last.sinceNanos() >= LONGEST_SILENCE.toNanos()) {
        last = new Observation(catalog, heartbeat, last.sinceNanos(), Pulse.SILENT);
      }
      lookedAtNanos = clock.nanoTime();
      return last;
    } finally {
      lock.unlock();
    }
  }
}
