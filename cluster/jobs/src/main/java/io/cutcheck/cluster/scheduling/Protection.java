package io.cutcheck.cluster.scheduling;

import java.time.Duration;

/**
 * Bounds what one piece of work can lose to preemption and theft, whatever keeps arriving.
 *
 * <p>Work that has lost {@link #ALLOWANCE_NANOS} is <em>protected</em>: nothing takes its memory or
 * its job until the attempt has had a minute, and twice the time that was lost. So the invariant
 * is: <b>work that needs a time W without a checkpoint loses less than the allowance and one and a
 * half W on its way through that stretch</b>. Only an attempt that began with less than the
 * allowance or half of W lost can be stopped, and it loses less than W.
 *
 * <p>An attempt that has saved progress, and has run as long again since, is worth what it cost. It
 * may be stopped, and that is no loss. So a search with checkpoints holds nothing up for long.
 * Ad-hoc queries and reads are protected only within the {@link ReadersAllowance}.
 */
final class Protection {
  private static final long ALLOWANCE_NANOS = Duration.ofSeconds(15).toNanos();

  /** On an overloaded node the next turn is minutes away, so this one must be worth having. */
  private static final long SHORTEST_NANOS = Duration.ofMinutes(1).toNanos();

  /** An attempt that is stopped before it has had a core must count too. */
  private static final long LEAST_LOSS_NANOS = Duration.ofSeconds(1).toNanos();

  static final long LEAST_PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

  /** It waits four times as long as it will be protected, which leaves others four fifths. */
  private static final int PATIENCE_IN_LOSSES = 8;

  /** A search that is stopped so soon after a checkpoint has lost as good as nothing. */
  private static final long JUST_SAVED_NANOS = Duration.ofSeconds(1).toNanos();

  private final ServiceHistory history;
  private volatile long usedNanos;
  private volatile long firstSavedAtNanos = -1;
  private volatile long savedAtNanos;
  private volatile boolean wasOverdue;

  Protection(ServiceHistory history) {
    this.history = history;
  }

  void charge(long nanos) {
    usedNanos = usedNanos + nanos;
  }

  /** What it would lose if it were stopped now. */
  long unsavedNanos() {
    return usedNanos - savedAtNanos;
  }

  boolean isAtACheckpoint() {
    return hasPaidOff() && unsavedNanos() < JUST_SAVED_NANOS;
  }

  void progressSaved() {
    savedAtNanos = usedNanos;
    if (firstSavedAtNanos < 0) {
      firstSavedAtNanos = usedNanos;
    }
  }

  /** How long the work lets others go ahead of it, as it waits for memory. */
  long patienceNanos() {
    return LEAST_PATIENCE_NANOS + PATIENCE_IN_LOSSES * history.lostNanos();
  }

  /** Work that has waited so long to come back is not sent away again at once. */
  void hasWaitedLongForMemory() {
    wasOverdue = history.lostNanos() > 0;
  }

  boolean holds() {
    long lost = history.lostNanos();
    return (wasOverdue || lost >= ALLOWANCE_NANOS)
        && usedNanos < Math.max(2 * lost, SHORTEST_NANOS)
        && !hasPaidOff();
  }

  /** The attempt has ended for the sake of other work, or because its job was taken. */
  void recordLoss() {
    long lost = history.lostNanos() + (hasPaidOff() ? 0 : Math.max(usedNanos, LEAST_LOSS_NANOS));
    history.hasLostAtLeast(Duration.ofNanos(Math.max(lost, LEAST_LOSS_NANOS)));
  }

  boolean hasPaidOff() {
    return firstSavedAtNanos >= 0 && usedNanos >= 2 * firstSavedAtNanos;
  }
}
