package io.cutcheck.previous.upload;

import java.util.function.LongSupplier;

/**
 * Estimates how much of this node's time goes on forwarding uploads, which the scheduler does not
 * see. A node that most clients send to has little time left for checking, and what it does check
 * slows the forwarding that feeds all the others. So its backlog is scaled up, and is above zero
 * even when it has no work of its own.
 */
final class ForwardingLoad {
  /** A full-size run, in MiB of trace. A core passes one on each second without noticing. */
  private static final double RUN = 256;

  /** Each so many MiB a second beyond that make the backlog count once more. */
  private static final double STEP = 2 * RUN;

  private static final double MEMORY_SECONDS = 2;

  private static final int MOST_SAVED_COPIES = 4;

  private final int cores;
  private final LongSupplier nanos;
  private double mibASecond;
  private long atNanos;
  private int copiesToKeep;

  ForwardingLoad(int cores, LongSupplier nanos) {
    this.cores = cores;
    this.nanos = nanos;
    this.atNanos = nanos.getAsLong();
  }

  synchronized void recordForwarded(long cost) {
    decay();
    mibASecond += cost / MEMORY_SECONDS / cores;
  }

  /** The backlog behind which a run would be done as late on a node that passes nothing on. */
  synchronized long effectiveBacklog(long backlog) {
    decay();
    return backlog + (long) ((backlog + RUN) * Math.max(0, mibASecond - RUN) / STEP);
  }

  synchronized void recordOwnUpload() {
    copiesToKeep = Math.min(MOST_SAVED_COPIES, copiesToKeep + 1);
  }

  synchronized void recordCopyKept() {
    copiesToKeep--;
  }

  /**
   * One for each upload that it validates itself, or a node that all clients send to would have to
   * hold every run.
   */
  synchronized boolean mayKeepCopy() {
    return copiesToKeep > 0 && !isSignificant();
  }

  boolean isSignificant() {
    return effectiveBacklog(0) > 0;
  }

  private void decay() {
    long now = nanos.getAsLong();
    mibASecond *= Math.exp((atNanos - now) / 1e9 / MEMORY_SECONDS);
    atNanos = now;
  }
}
