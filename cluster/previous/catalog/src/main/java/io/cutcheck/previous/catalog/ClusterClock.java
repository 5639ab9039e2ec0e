package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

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
  private long valueSeen;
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
   * Adds one tick if this node has itself seen none for that long. So any number of nodes may call
   * this, as often as they like, each from one thread. Small steps meanwhile count towards the
   * tick, so they neither put it off nor add to it.
   */
  public void advance(Duration tick) throws Unavailable {
    Znode clock = read(znodes);
    long moved = clock.as(Long.class) - valueSeen;
    boolean hasOnlyStepped = versionSeen >= 0 && moved > 0 && moved < tick.toMillis() / 2;
    if (hasOnlyStepped || moved == 0 && clock.version() == versionSeen) {
      if (!time.hasElapsed(tick, seenAtNanos)) {
        return;
      }
      long later = valueSeen + tick.toMillis();
      znodes.commit(znodes.set(CatalogPaths.CLOCK, later, clock.version()));
      clock = read(znodes);
    }
    versionSeen = clock.version();
    valueSeen = clock.as(Long.class);
    seenAtNanos = time.nanoTime();
  }

  /**
   * What a transaction must do so that the clock shows at least this reading, which is at most a
   * step ahead. The difference is waited out first, so no number of these makes the clock fast.
   */
  List<ZnodeOp> reaching(long reading) throws Unavailable {
    Znode clock = read(znodes);
    long now = clock.as(Long.class);
    if (now >= reading) {
      return List.of();
    }
    long step = Math.min(reading - now, STEP);
    try {
      time.sleep(Duration.ofMillis(step));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("a call to the catalog was interrupted", e);
    }
    return List.of(znodes.set(CatalogPaths.CLOCK, now + step, clock.version()));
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
