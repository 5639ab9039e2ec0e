package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.common.Clock;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Gives repair and catching up their share of a node. While the node is busy checking, the copies
 * that it sends and receives for them average one rate between them. An idle node is not limited.
 *
 * <p>The share is a rate of bytes, and not a turn on a core, because a copy takes two nodes at once
 * and much of its cost is in their kernels. A trickle of small packets costs those twice as much as
 * a file at full speed. So this is a token bucket with room for a few runs: bytes put the node in
 * debt, it fetches the next run when that is paid, and only a deep debt slows a copy down.
 *
 * <p>A large fetch also yields to checks: it starts when a core is idle, if that happens soon. So
 * the nearer a cluster is to its full load, the less of its share repair takes, down to about half.
 *
 * <p>A small file costs calls and syncs, and hardly any bytes. A rate of files that is safe on a
 * cold or slow node would be far too low on others, so these yield only while uploads are late.
 */
public final class RepairThrottle {
  /** A run may be fetched at this debt, so that small ones follow each other without a pause. */
  private static final Duration PAID = Duration.ofSeconds(1);

  /** A sender can't choose when it is asked, so it needs room for a few at once. */
  private static final Duration DEEP_DEBT = Duration.ofSeconds(45);

  /** Well within the time that a peer waits for a copy. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  /** Well within the silence after which a download is given up. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  /** A fetch waits for an idle core for at most so many times what its bytes take at the rate. */
  private static final int YIELDS_FOR_TIMES = 2;

  private static final Duration LOOK_EVERY = Duration.ofMillis(250);

  private static final Duration A_FILE_WHILE_LATE = Duration.ofMillis(150);

  /** Files that travel together cost no more than so many single ones. */
  private static final int FILES_A_GROUP = 8;

  private final Clock clock;
  private final Semaphore line = new Semaphore(1, true);
  private volatile BooleanSupplier busy = () -> false;
  private volatile BooleanSupplier coresInUse = () -> false;
  private volatile BooleanSupplier uploadsAreLate = () -> false;
  private volatile long bytesASecond = Long.MAX_VALUE;
  private long paidAtNanos;

  public RepairThrottle(Clock clock) {
    this.clock = clock;
    this.paidAtNanos = clock.nanoTime();
  }

  public void limit(long rate, BooleanSupplier whileBusy, BooleanSupplier whileCoresAreInUse) {
    bytesASecond = rate;
    busy = whileBusy;
    coresInUse = whileCoresAreInUse;
  }

  public void yieldWhile(BooleanSupplier late) {
    uploadsAreLate = late;
  }

  /** Waits until this node may fetch files of these sizes, after those that asked before. */
  void awaitTurn(long... sizes) throws InterruptedException {
    long start = clock.nanoTime();
    boolean first = clock.<Boolean>await(LONGEST_WAIT, line::tryAcquire);
    try {
      if (uploadsAreLate.getAsBoolean()) {
        clock.sleep(A_FILE_WHILE_LATE.multipliedBy(Math.min(sizes.length, FILES_A_GROUP)));
      }
      for (long bytes : sizes) {
        awaitShare(bytes, start);
      }
    } finally {
      if (first) {
        line.release();
      }
    }
  }

  private void awaitShare(long bytes, long startNanos) throws InterruptedException {
    awaitWhileBusy(this::isPaid, startNanos);
    long paidAt = clock.nanoTime();
    Duration yielding = timeFor(bytes).multipliedBy(YIELDS_FOR_TIMES);
    if (yielding.compareTo(PAID) > 0) {
      awaitWhileBusy(
          () -> !coresInUse.getAsBoolean() || clock.hasElapsed(yielding, paidAt), startNanos);
    }
    if (busy.getAsBoolean()) {
      charge(bytes);
    }
  }

  /** For a sender. Charges for the bytes as they are read. */
  public InputStream paced(InputStream source) {
    return new FilterInputStream(source) {
      @Override
      public int read(byte[] buffer, int from, int length) throws IOException {
        int count = super.read(buffer, from, length);
        paceSending(count);
        return count;
      }
    };
  }

  /** The same, for bytes that it has read. */
  public void paceSending(int bytes) throws InterruptedIOException {
    if (bytes > 0 && busy.getAsBoolean()) {
      try {
        clock.sleep(charge(bytes));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the copy was cancelled");
      }
    }
  }

  private void awaitWhileBusy(BooleanSupplier over, long startNanos) throws InterruptedException {
    while (busy.getAsBoolean()
        && !over.getAsBoolean()
        && !clock.hasElapsed(LONGEST_WAIT, startNanos)) {
      clock.sleep(untilNextLook());
    }
  }

  /** A look that came after the debt was paid would waste a part of the share. */
  private synchronized Duration untilNextLook() {
    long owed = paidAtNanos - clock.nanoTime() - PAID.toNanos();
    return owed > 0 && owed < LOOK_EVERY.toNanos() ? Duration.ofNanos(owed) : LOOK_EVERY;
  }

  private Duration timeFor(long bytes) {
    return Duration.ofNanos((long) (1e9 * bytes / bytesASecond));
  }

  private synchronized boolean isPaid() {
    return paidAtNanos - clock.nanoTime() <= PAID.toNanos();
  }

  /** Returns for how long the bytes before these hold them up. */
  private synchronized Duration charge(long bytes) {
    long now = clock.nanoTime();
    long debt = Math.max(0, paidAtNanos - now);
    paidAtNanos = now + debt + timeFor(bytes).toNanos();
    return Duration.ofNanos(Math.clamp(debt - DEEP_DEBT.toNanos(), 0, LONGEST_PAUSE.toNanos()));
  }
}
