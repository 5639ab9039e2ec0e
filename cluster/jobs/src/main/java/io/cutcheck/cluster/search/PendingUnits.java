package io.cutcheck.cluster.search;

import io.cutcheck.cluster.common.Clock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The units of one search that have no outcome yet. Whoever is free takes the first that is due. A
 * unit that has been out for too long is due again, and the first outcome wins, so nothing has to
 * tell a slow worker from a dead one.
 */
public final class PendingUnits {
  private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(300).toNanos();
  private static final Duration LOOK_AGAIN = Duration.ofMillis(50);
  private static final int PATIENCE_IN_USUAL_TIMES = 4;

  private final Clock clock;
  private final Lock lock = new ReentrantLock();
  private final Condition posted = lock.newCondition();
  private final Condition finished = lock.newCondition();
  private final Set<Entry> open = new LinkedHashSet<>();

  /** About what the slower units take, from being taken to their outcome. */
  private long usualNanos;

  private boolean closed;

  static final class Entry {
    private final byte[] unit;
    private int takers;
    private long takenAtNanos;
    private volatile byte[] outcome;

    private Entry(byte[] unit) {
      this.unit = unit;
    }

    byte[] unit() {
      return unit;
    }

    Optional<byte[]> outcome() {
      return Optional.ofNullable(outcome);
    }
  }

  PendingUnits(Clock clock) {
    this.clock = clock;
  }

  Entry post(byte[] unit) {
    Entry entry = new Entry(unit);
    locked(
        () -> {
          open.add(entry);
          posted.signal();
        });
    return entry;
  }

  /** Waits for a unit that is due. Empty once the search is over. */
  Optional<Entry> take() throws InterruptedException {
    return take(Duration.ofNanos(Long.MAX_VALUE));
  }

  /** The same, but empty after this time too. */
  Optional<Entry> take(Duration limit) throws InterruptedException {
    lock.lock();
    try {
      long start = clock.nanoTime();
      Optional<Entry> due = poll();
      while (due.isEmpty() && !closed && !clock.hasElapsed(limit, start)) {
        clock.await(LOOK_AGAIN, posted::await);
        due = poll();
      }
      return due;
    } finally {
      lock.unlock();
    }
  }

  Optional<Entry> poll() {
    lock.lock();
    try {
      long now = clock.nanoTime();
      long patience = Math.max(LEAST_PATIENCE_NANOS, PATIENCE_IN_USUAL_TIMES * usualNanos);
      for (Entry entry : open) {
        if (entry.takers == 0 || now - entry.takenAtNanos > patience * entry.takers) {
          entry.takers++;
          entry.takenAtNanos = now;
          return Optional.of(entry);
        }
      }
      return Optional.empty();
    } finally {
      lock.unlock();
    }
  }

  /** Returns when the unit has its outcome, or earlier. */
  void awaitBriefly(Entry wanted) throws InterruptedException {
    lock.lock();
    try {
      if (wanted.outcome == null) {
        clock.await(LOOK_AGAIN, finished::await);
      }
    } finally {
      lock.unlock();
    }
  }

  void finish(Entry entry, byte[] outcome) {
    locked(
        () -> {
          if (open.remove(entry)) {
            entry.outcome = outcome;
            long took = clock.nanoTime() - entry.takenAtNanos;
            usualNanos += (took - usualNanos) / (took > usualNanos ? 4 : 32);
            finished.signalAll();
          }
        });
  }

  /** Nobody waits for its outcome any more. */
  void withdraw(Entry entry) {
    locked(() -> open.remove(entry));
  }

  /** The taker has failed. */
  void giveBack(Entry entry) {
    locked(
        () -> {
          entry.takers--;
          posted.signal();
          finished.signal();
        });
  }

  void close() {
    locked(
        () -> {
          closed = true;
          open.clear();
          posted.signalAll();
        });
  }

  private void locked(Runnable change) {
    lock.lock();
    try {
      change.run();
    } finally {
      lock.unlock();
    }
  }
}
