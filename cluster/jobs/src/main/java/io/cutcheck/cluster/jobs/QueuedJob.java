package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.ServiceHistory;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.trace.Trace;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What this node remembers of a job between its attempts. For one thread at a time. */
final class QueuedJob {
  /** A first check that comes from another node, or from before a restart, has waited already. */
  private static final long HEAD_START_NANOS = Duration.ofHours(1).toNanos();

  /**
   * A first check whose trace was not kept lets those that have theirs pass for so long. In strict
   * order, most runs of an overloaded night would be parsed twice. It is short, since the run waits
   * that much longer whenever its node is kept busy.
   */
  private static final long SETBACK_NANOS = Duration.ofSeconds(30).toNanos();

  /** For so long, a job that was cancelled or moved may be started all the same. */
  private static final Duration TRUSTS_ITS_UPLOAD = Duration.ofSeconds(60);

  private final CheckId id;
  private final long queuedAtNanos;
  private final WorkClass usualClass;
  private final ServiceHistory history;

  /** The questions that have proved long, with the number of turns that each has had. */
  private final Map<Integer, Integer> turnsOfLongQuestions = new HashMap<>();

  private boolean backedOff;
  private boolean assists;

  /** What an upload on this node has handed over, until the first attempt. */
  private RunFacts uploaded;

  private SoftReference<Trace> trace;
  private long cost;
  private volatile JobRecord begun;

  QueuedJob(CheckId id, JobOrigin origin, long nowNanos) {
    this(id, origin, nowNanos, origin == JobOrigin.UPLOAD ? nowNanos - HEAD_START_NANOS : nowNanos);
  }

  private QueuedJob(CheckId id, JobOrigin origin, long nowNanos, long rankNanos) {
    this.id = id;
    this.queuedAtNanos = nowNanos;
    this.usualClass = classFor(origin);
    this.history = new ServiceHistory(rankNanos);
  }

  static WorkClass classFor(JobOrigin origin) {
    return switch (origin) {
      case AD_HOC -> WorkClass.AD_HOC;
      case UPLOAD -> WorkClass.UPLOAD;
      case BACKGROUND -> WorkClass.RECHECK;
    };
  }

  /**
   * The first check of a run that this node has just recorded. Its trace gives way if the heap is
   * short.
   */
  static QueuedJob uploaded(
      CheckId id, RunFacts run, Optional<Trace> trace, long cost, long nowNanos) {
    var job =
        new QueuedJob(
            id,
            JobOrigin.UPLOAD,
            nowNanos,
            trace.isPresent() ? nowNanos : nowNanos + SETBACK_NANOS);
    job.uploaded = run;
    job.cost = cost;
    job.trace = trace.map(SoftReference::new).orElse(null);
    return job;
  }

  /** The trace that the upload has handed over, once, if it is still here. */
  Optional<Trace> takeTrace() {
    Trace kept = trace != null ? trace.get() : null;
    trace = null;
    uploaded = null;
    return Optional.ofNullable(kept);
  }

  /**
   * Whether another node has the job, and this one only shares the work, since it has the trace.
   */
  boolean assists() {
    return assists;
  }

  void setAssists(boolean value) {
    assists = value;
  }

  /** Its upload has counted the first attempt, and has left the job so. */
  void setBegun(JobRecord record) {
    begun = record;
  }

  Optional<JobRecord> justBegun(Clock clock) {
    return Optional.ofNullable(begun)
        .filter(_ -> !clock.hasElapsed(TRUSTS_ITS_UPLOAD, queuedAtNanos));
  }

  /** True once, if this claim already counts the attempt that is about to start. */
  boolean takeCountedAttempt(JobClaim claim) {
    boolean counted = begun != null && begun.claim().equals(claim);
    begun = null;
    return counted;
  }

  long keptBytes() {
    return trace == null ? 0 : uploaded.memoryBytes();
  }

  /** What it adds to the backlog while it waits. That of a job from elsewhere is not known yet. */
  long cost() {
    return uploaded == null ? 0 : cost;
  }

  boolean isSmallUpload() {
    return cost > 0 && Scheduler.isSmall(cost);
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

  /** Takes in what the job has lost on other nodes. */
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

  /** Whether it has sat out the {@link RetryPolicy}'s pause since its last attempt. */
  boolean hasBackedOff() {
    return backedOff;
  }

  void setBackedOff(boolean value) {
    backedOff = value;
  }
}
