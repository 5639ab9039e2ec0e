package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.time.Instant;

/**
 * The milliseconds for which the cluster has been running. Retention goes by this and never by the
 * time of day, so no jump of a machine's clock can expire a run early. It can only fall behind.
 */
public final class ClusterClock {
  /** A record's clock gains one with each {@linkplain RunRecord#withOrigin origin}, so more. */
  static final long STEP = 100;

  private final Znodes znodes;
  private final Clock time;
  private int versionSeen = -1;
  private long seenAtNanos;

  ClusterClock(Znodes znodes, Clock time) {
    this.time = time;
    this.znodes = znodes;
  }

  public long now() throws Unavailable {
    return read(znodes).as(Long.class);
  }

  /** By this machine's clock. */
  public Instant timeOfDay() {
    return time.now();
  }

  /**
   * Adds one tick if this node has itself seen the clock stand still for that long. So any number
   * of nodes may call this, as often as they like, each from one thread.
   */
  public void advance(Duration tick) throws Unavailable {
    Znode clock = read(znodes);
    if (clock.version() == versionSeen) {
      if (!time.hasElapsed(tick, seenAtNanos)) {
        return;
      }
      long later = clock.as(Long.class) + tick.toMillis();
      znodes.commit(znodes.set(CatalogPaths.CLOCK, later, clock.version()));
      clock = read(znodes);
    }
    versionSeen = clock.version();
    seenAtNanos = time.nanoTime();
  }

  /** Adds a step, so that what is recorded from now on can be told from all before. */
  public void step() throws Unavailable {
    Znode clock = read(znodes);
    // If that fails, another node has just moved it.
    znodes.commit(znodes.set(CatalogPaths.CLOCK, clock.as(Long.class) + STEP, clock.version()));
  }

  static Znode read(Znodes znodes) throws Unavailable {
    return znodes
        .read(CatalogPaths.CLOCK)
        .orElseThrow(() -> new Unavailable("the catalog has no clock"));
  }
}
