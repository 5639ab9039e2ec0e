package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Relay;
import io.cutcheck.cluster.scheduling.TimeLimits;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.query.meter.SafePoint;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;

/**
 * The turns of one question within an attempt at a job, kept at its safe points. When a turn is up
 * the question is suspended, and later goes on where it was. It is cancelled instead if it is
 * searching, since it then has checkpoints and holds helpers, or if there is no memory for it.
 */
final class QuestionTurns implements SafePoint {
  private final int at;
  private final QueuedJob job;
  private final IntUnaryOperator firstInTurn;
  private final Permit permit;
  private final Relay relay;
  private final long events;
  private final long memory;
  private final Runnable onTurn;
  private final AtomicBoolean searching = new AtomicBoolean();
  private volatile Optional<Duration> slice = Optional.empty();
  private volatile boolean othersAreUntried;
  private volatile boolean cancelled;

  /**
   * @param firstInTurn the place of the open question whose turn is next, leaving out the given
   *     one; -1 for none
   * @param memory what the question holds while it is suspended
   */
  QuestionTurns(
      int at,
      QueuedJob job,
      IntUnaryOperator firstInTurn,
      Permit permit,
      Relay relay,
      long events,
      long memory,
      Runnable onTurn) {
    this.at = at;
    this.job = job;
    this.firstInTurn = firstInTurn;
    this.permit = permit;
    this.relay = relay;
    this.events = events;
    this.memory = memory;
    this.onTurn = onTurn;
  }

  /** Begins a turn of a question that has had so much time already. */
  void begin(Duration used) {
    var limits = TimeLimits.forQuestion(job.usualClass(), events, Math.max(0, job.turnsOf(at)));
    int other = firstInTurn.applyAsInt(at);
    othersAreUntried = other >= 0 && job.turnsOf(other) < 0;
    Duration time = othersAreUntried ? limits.patience() : limits.turn();
    slice = other < 0 ? Optional.empty() : Optional.of(time);
    onTurn.run();
    permit.resumeQuestion(job.classOf(at), limits, used);
    permit.reach();
  }

  AtomicBoolean searching() {
    return searching;
  }

  @Override
  public void reach() {
    WorkerThread.SAFE_POINT.reach();
    // Protection is for getting through a stretch with no checkpoint, so no turn cuts it up.
    if (cancelled || isUp() && (othersAreUntried || !permit.isProtected())) {
      if (cancelled || searching.get() || !relay.hasBaton()) {
        throw new CancellationException("another question's turn");
      }
      letOthersGo();
    }
  }

  private void letOthersGo() {
    Duration used = permit.questionTime();
    job.markLong(at, permit.hasHadItsTurn());
    int next = firstInTurn.applyAsInt(-1);
    if (next != at) {
      cancelled = true; // Unless it comes back from there.
      relay.suspend(at, next, memory);
      cancelled = false;
    }
    begin(used);
  }

  /** Whether that is what has ended the question's work. */
  boolean haveCancelled(Throwable problem) {
    return problem instanceof CancellationException && (cancelled || isUp());
  }

  /** Notes the turn that it has had, for its next start. */
  void endUnfinished() {
    if (!cancelled && (isUp() || permit.workClass() == WorkClass.LONG)) {
      job.markLong(at, permit.hasHadItsTurn());
    }
  }

  private boolean isUp() {
    return slice.filter(time -> permit.questionTime().compareTo(time) >= 0).isPresent();
  }
}
