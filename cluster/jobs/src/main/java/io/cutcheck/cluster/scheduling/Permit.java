package io.cutcheck.cluster.scheduling;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.meter.SafePoint;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;

/**
 * One piece of work's claim on a core and on memory. Any thread may {@link #cancel} it. Closing it
 * gives everything back.
 *
 * <p>The package-private fields belong to the {@link Scheduler}, and change only under its lock.
 */
public final class Permit implements SafePoint, AutoCloseable {
  /** As an amount of memory: all that long work has left. */
  public static final long ALL_MEMORY = Long.MAX_VALUE;

  /** How often a waiting permit has the scheduler look again, in case no running work does. */
  private static final Duration RECHECK = Duration.ofMillis(200);

  /** Work that never saves and never ends must not keep its place for ever. */
  private static final Duration LONGEST_STRETCH = Duration.ofMinutes(5);

  enum Stop {
    CANCELLED,
    PREEMPTED,
    CLOSED
  }

  final Scheduler scheduler;
  final Clock clock;
  final ServiceHistory history;
  final Protection protection;
  final long requestedAtNanos;
  final WorkMeter meter = new WorkMeter();

  volatile boolean acknowledges;
  volatile WorkClass workClass;
  volatile long memory;
  private volatile long leastMemory = ALL_MEMORY;
  volatile TimeLimits limits = TimeLimits.NONE;
  volatile long questionNanos;
  volatile boolean admitted;
  volatile boolean granted;
  volatile boolean running;
  volatile Stop stop;
  boolean wantsCore;
  boolean waitsForIo;
  boolean hasLongPlace;
  boolean takenAway;

  /** Whether it has a place in its class, so that only memory keeps it waiting. */
  boolean lacksMemory;

  private final boolean small;

  private volatile WorkClass askedAs;
  private final Semaphore changed = new Semaphore(0);

  Permit(
      Scheduler scheduler,
      Clock clock,
      WorkClass workClass,
      ServiceHistory history,
      long memory,
      boolean acknowledges,
      boolean small) {
    this.small = small;
    this.scheduler = scheduler;
    this.clock = clock;
    this.workClass = workClass;
    this.askedAs = workClass;
    this.history = history;
    this.protection = new Protection(history);
    this.memory = memory;

    this.acknowledges = acknowledges;
    this.requestedAtNanos = clock.nanoTime();
  }

  /** Waits until the memory is granted. False if the time is up first, or it was cancelled. */
  public boolean awaitAdmission(Duration limit) throws InterruptedException {
    long start = clock.nanoTime();
    while (!admitted && stop == null && !clock.hasElapsed(limit, start)) {
      awaitChange();
    }
    return admitted;
  }

  /** As {@link #awaitAdmission}, for a caller that would rather give up than try again. */
  public void requireAdmission(Duration limit) throws Unavailable, InterruptedException {
    if (!awaitAdmission(limit)) {
      throw new Unavailable("this node has been too busy for " + limit.toSeconds() + " s");
    }
  }

  /** Returns once this work has a core. Call it before computing, and every few milliseconds. */
  @Override
  public void reach() {
    if (running && granted && stop == null && !scheduler.isDecisionDue()) {
      return;
    }
    try {
      while (!scheduler.tryRun(this)) {
        if (stop != null) {
          throw new CancellationException(stop.name().toLowerCase(Locale.ROOT));
        }
        awaitChange();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      cancel();
      throw new CancellationException("interrupted");
    }
  }

  /** Starts the time limits anew, for the next question. */
  public void beginQuestion(WorkClass newClass, TimeLimits newLimits) {
    resumeQuestion(newClass, newLimits, Duration.ZERO);
  }

  /** The same for a question that has had so much {@link #questionTime} already. */
  public void resumeQuestion(WorkClass newClass, TimeLimits newLimits, Duration used) {
    scheduler.updateUnless(
        () -> running && granted && workClass == WorkClass.UPLOAD && newClass == workClass,
        () -> {
          workClass = newClass;
          askedAs = newClass;
          hasLongPlace &= newClass == WorkClass.LONG;
          limits = newLimits;
          questionNanos = used.toNanos();
        });
  }

  /** Keeps only the memory, until the next {@link #reach}, while waiting for disks and peers. */
  public void releaseCore() {
    scheduler.update(
        () -> {
          wantsCore = false;
          running = false;
          waitsForIo = true;
        });
  }

  /** Corrects the estimate. If that overdraws the node's memory, others wait until it is repaid. */
  public void resize(long bytes) {
    scheduler.update(() -> memory = Math.min(bytes, scheduler.memoryBytes()));
  }

  /** Whether an upload's acknowledgement waits for this work. */
  public boolean acknowledges() {
    return acknowledges;
  }

  /** From now on it is a first check like any other. */
  public void hasAcknowledged() {
    if (acknowledges) {
      scheduler.update(() -> acknowledges = false);
    }
  }

  boolean isSmall() {
    return small;
  }

  /** Makes the work stop at its next safe point. */
  public void cancel() {
    scheduler.update(() -> requestStop(Stop.CANCELLED));
  }

  /** The same, for work that goes on elsewhere. What it has done here counts as lost. */
  public void takeAway() {
    scheduler.update(
        () -> {
          takenAway = true;
          requestStop(Stop.CANCELLED);
        });
  }

  /** The work has stored a verdict or a checkpoint, from which a later attempt would go on. */
  public void progressSaved() {
    protection.progressSaved();
  }

  /** Whether it has lost so much that it must be left alone for now. See {@link Protection}. */
  public boolean isProtected() {
    return admitted
        && stop == null
        && protection.holds()
        && !(history.isReaders() && scheduler.readersAllowance().isSpent());
  }

  public boolean isCancelled() {
    return stop == Stop.CANCELLED;
  }

  /** Whether the scheduler wants the memory back. The work should then ask for a new permit. */
  public boolean isPreempted() {
    return stop == Stop.PREEMPTED;
  }

  /** The computing that the system has really given it. */
  public Duration timeWorked() {
    return meter.total();
  }

  /** Whether it stands at a safe point, because other work has the cores. */
  public boolean waitsForCore() {
    return !running;
  }

  /** The core time that the present question has had. */
  public Duration questionTime() {
    return Duration.ofNanos(questionNanos);
  }

  /**
   * Whether the present question began in this class, and has not proved long beyond doubt. On a
   * core that is also copying files, a short one can overrun its short phase.
   */
  public boolean isStillShort(WorkClass usual) {
    return askedAs == usual && questionNanos < limits.patience().toNanos();
  }

  /** Whether this long work should leave now for work that is not urgent. */
  boolean givesWayTo(Permit waiter) {
    boolean isItsTurn =
        hasHadItsTurn()
            || waiter.history.overtakes(history)
            || clock.nanoTime() - waiter.requestedAtNanos >= Protection.LEAST_PATIENCE_NANOS;
    return isItsTurn && protection.isAtACheckpoint()
        || protection.unsavedNanos() >= LONGEST_STRETCH.toNanos();
  }

  public boolean hasHadItsTurn() {
    return questionNanos >= limits.turn().toNanos();
  }

  /**
   * Whether this is long work that may be stopped, and as many others as there are cores would lose
   * more by a move.
   */
  public boolean isOutranked() {
    return !isProtected() && scheduler.isOutranked(this);
  }

  public WorkClass workClass() {
    return workClass;
  }

  @Override
  public void close() {
    scheduler.remove(this);
  }

  /**
   * For work that has {@link #ALL_MEMORY} as a precaution. Once it is long, it makes do with this.
   */
  public void mayShrinkTo(long bytes) {
    leastMemory = bytes;
  }

  void makeRoom() {
    if (memory > leastMemory) {
      memory = leastMemory;
    } else {
      requestStop(Stop.PREEMPTED);
    }
  }

  void requestStop(Stop reason) {
    if (stop != Stop.CANCELLED) {
      stop = reason;
      wake();
    }
  }

  void wake() {
    // A search may have two threads on one permit.
    changed.release(Math.max(0, 2 - changed.availablePermits()));
  }

  private void awaitChange() throws InterruptedException {
    if (!clock.await(RECHECK, changed::tryAcquire) && scheduler.isDecisionDue()) {
      scheduler.decideIfDue();
    }
  }
}
