package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.WorkClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What this machine remembers of a job, for as long as it holds it. Only the volatile fields are
 * for more than one thread at a time.
 */
final class QueuedJob {
  /** For so long, the record that came with the grant saves a read. */
  private static final Duration TRUSTS_ITS_GRANT = Duration.ofSeconds(60);

  private static final Duration STUCK_AFTER = Duration.ofSeconds(1);
  private static final Duration LATE_AFTER = Duration.ofSeconds(2);

  private final CheckId id;
  private final long since;
  private final long cost;
  private final Clock clock;
  private final long queuedAtNanos;
  private final WorkClass usualClass;
  private final ServiceHistory history;

  /** The questions that have proved long, with the number of turns that each has had. */
  private final Map<Integer, Integer> turnsOfLongQuestions = new HashMap<>();

  private JobRecord granted;
  private boolean inDoubt;
  private boolean counted;
  private volatile Step step;
  private volatile boolean ended;
  private final AtomicBoolean wasLong = new AtomicBoolean();

  private record Step(HeldJob.Phase phase, long atNanos) {}

  /**
   * @param inDoubt whether an attempt that nobody has counted may have killed its machine
   */
  QueuedJob(JobRecord granted, boolean inDoubt, long cost, Clock clock) {
    this.granted = granted;
    this.inDoubt = inDoubt;
    this.cost = cost;
    this.clock = clock;
    id = granted.id();
    since = granted.claim().since();
    queuedAtNanos = clock.nanoTime();
    usualClass = classFor(granted.claim().origin());
    history = new ServiceHistory(queuedAtNanos);
    step = new Step(HeldJob.Phase.WAITING, queuedAtNanos);
  }

  private static WorkClass classFor(JobOrigin origin) {
    return switch (origin) {
      case AD_HOC -> WorkClass.AD_HOC;
      case AWAITED, UPLOAD -> WorkClass.UPLOAD;
      case BACKGROUND -> WorkClass.RECHECK;
    };
  }

  /** Whether a client waits for it to validate its run, and no attempt here has begun to. */
  boolean isAwaited() {
    return granted != null && granted.isAwaited();
  }

  /** The record that came with the grant, until an attempt has begun. */
  Optional<JobRecord> justGranted() {
    return Optional.ofNullable(granted)
        .filter(_ -> !clock.hasElapsed(TRUSTS_ITS_GRANT, queuedAtNanos));
  }

  void forgetGrant() {
    granted = null;
  }

  /** Whether that is this job, and not a later one of the same check. */
  boolean is(JobRecord record) {
    return record.check().hasJob() && record.claim().since() == since;
  }

  boolean isInDoubt() {
    return inDoubt;
  }

  void setCounted(boolean value) {
    counted = value;
    inDoubt = false;
  }

  /** Whether the claim counts its last attempt here. */
  boolean isCounted() {
    return counted;
  }

  void enter(HeldJob.Phase phase) {
    if (step.phase != phase) {
      step = new Step(phase, clock.nanoTime());
    }
  }

  /** What time has made of the phase that it last entered. */
  HeldJob.Phase phase() {
    Step last = step;
    return switch (last.phase) {
      case WAITING ->
          clock.hasElapsed(STUCK_AFTER, last.atNanos) ? HeldJob.Phase.STUCK : last.phase;
      case ENDING -> clock.hasElapsed(LATE_AFTER, last.atNanos) ? HeldJob.Phase.LATE : last.phase;
      default -> last.phase;
    };
  }

  /** True only the first time. */
  boolean becomesLong() {
    return !wasLong.getAndSet(true);
  }

  /** It is needed here no more. */
  void end() {
    ended = true;
  }

  boolean hasEnded() {
    return ended;
  }

  long since() {
    return since;
  }

  long cost() {
    return cost;
  }

  boolean isSmallUpload() {
    return Scheduler.isSmall(cost);
  }

  long queuedAtNanos() {
    return queuedAtNanos;
  }

  CheckId id() {
    return id;
  }

  ServiceHistory history() {
    return history;
  }

  /** Takes in what the job has lost on other machines. */
  void learnFrom(JobClaim claim) {
    history.hasLostAtLeast(Duration.ofSeconds(claim.lostSeconds()));
  }

  WorkClass usualClass() {
    return usualClass;
  }

  WorkClass classOf(int question) {
    return turnsOfLongQuestions.containsKey(question) ? WorkClass.LONG : usualClass;
  }

  /** -1 for a question that has not proved long. */
  int turnsOf(int question) {
    return turnsOfLongQuestions.getOrDefault(question, -1);
  }

  void markLong(int question, boolean hadItsTurn) {
    turnsOfLongQuestions.merge(question, hadItsTurn ? 1 : 0, Integer::sum);
  }
}
