package io.cutcheck.cluster.upload;

import java.util.function.LongSupplier;

/**
 * How much of this node's time goes on passing uploads on, which the gate does not see. A node that
 * most clients send to has little left for checking, and what it does check slows the passing on
 * that feeds all the others. So its backlog counts for more, and is not zero even at an empty gate.
 */
final class ForwardingLoad {
  /** A full-size run, in MiB of trace. A core passes one on each second without noticing. */
  private static final double RUN = 256;

  /** Each so many MiB a second beyond that make the backlog count once more. */
  private static final double STEP = 2 * RUN;

  private static final double MEMORY_SECONDS = 2;

  private final int cores;
  private final LongSupplier nanos;
  private double mibASecond;
  private long atNanos;

  ForwardingLoad(int cores, LongSupplier nanos) {
    this.cores = cores;
    this.nanos = nanos;
    this.atNanos = nanos.getAsLong();
  }

  synchronized void passingOn(long cost) {
    fade();
    mibASecond += cost / MEMORY_SECONDS / cores;
  }

  /** The backlog behind which a run would be done as late on a node that passes nothing on. */
  synchronized long stretch(long backlog) {
    fade();
    return backlog + (long) ((backlog + RUN) * Math.max(0, mibASecond - RUN) / STEP);
  }

  boolean isFelt() {
    return stretch(0) > 0;
  }

  private void fade() {
    long now = nanos.getAsLong();
    mibASecond *= Math.exp((atNanos - now) / 1e9 / MEMORY_SECONDS);
    atNanos = now;
  }
}
