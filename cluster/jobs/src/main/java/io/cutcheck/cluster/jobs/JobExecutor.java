package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.ChangeClaims;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.run.Validate;
import io.cutcheck.cluster.catalog.run.Validation;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.query.Report;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Trace;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs attempts at jobs, and tells the catalog as each begins, makes progress and ends. */
public final class JobExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(JobExecutor.class);
  private static final Duration KEEP_RESULT = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration SAVE_EVERY = Duration.ofSeconds(2);
  private static final Duration SMALL_CHECK = Duration.ofMillis(300);
  private static final int CLAIM_TRIES = 3;

  private static final BiFunction<FileRow, String, String> STAYS = (_, owner) -> owner;

  /** What a node is doing about one of its jobs. */
  public enum Activity {
    /** No attempt is under way. */
    IN_LINE,
    /** It is at a long question, and other long ones have all the cores first. */
    PAUSED,
    COMPUTING
  }

  private final Catalog catalog;
  private final Peers peers;
  private final VerdictPublisher publisher;
  private final Function<QuestionContext, CheckOptions> options;
  private final OwnerSelector owners;
  private final MeterRegistry metrics;
  private final Counter failures;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final Map<CheckId, JobAttempt> running = new ConcurrentHashMap<>();
  private final Semaphore begun = new Semaphore(0);
  private volatile boolean stopping;

  /**
   * @param options how to check a question. They may change where its search runs and how soon the
   *     verdict comes, and nothing in it
   */
  public JobExecutor(
      Catalog catalog,
      Peers peers,
      VerdictPublisher publisher,
      Function<QuestionContext, CheckOptions> options,
      OwnerSelector owners,
      MeterRegistry metrics,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.publisher = publisher;
    this.options = options;
    this.owners = owners;
    this.metrics = metrics;
    // An alert must see it rise from 0.
    failures =
        Counter.builder("cutcheck.job.failures")
            .description("attempts at a check that have failed")
            .register(metrics);
    this.tasks = tasks;
    this.clock = tasks.clock();
  }

  /** What this node is doing about the check, if it is running it. */
  public Optional<JobProgress> progress(CheckId id) {
    return Optional.ofNullable(running.get(id)).map(JobAttempt::progress);
  }

  /** For a node that has a core to spare, and would take one of these jobs. */
  public List<Activity> activities(List<CheckId> ids) {
    return ids.stream()
        .map(running::get)
        .map(
            attempt ->
                attempt == null
                    ? Activity.IN_LINE
                    : attempt.isOutranked() ? Activity.PAUSED : Activity.COMPUTING)
        .toList();
  }

  /** The checks that are at a long question here. */
  public List<String> longJobs() {
    return running.values().stream()
        .filter(JobAttempt::isLong)
        .map(j -> j.id().toString())
        .toList();
  }

  /** Stops every attempt, also a later one. Each publishes what it has, and does not count. */
  public void stopAll() {
    stopping = true;
    running.values().forEach(JobAttempt::cancel);
  }

  /** The job, if it is this node's. */
  Optional<JobRecord> ownJob(CheckId id) throws Unavailable {
    return JobRecord.recent(catalog, id).filter(job -> job.isJobOf(peers.self().id()));
  }

  /**
   * Counts the attempt first: a job that takes the node down has no chance to do so after.
   *
   * @return empty if the claim has changed since the record was read
   */
  Optional<JobAttempt> begin(QueuedJob job, JobRecord record, Suite suite, Permit permit)
      throws IOException {
    var attempt =
        new JobAttempt(job, record, publisher.stored(record.check()), suite, permit, clock);
    var count = ChangeClaims.of(record.check(), RetryPolicy.started(record.claim()));
    return job.takeCountedAttempt(record.claim())
            || job.assists()
            || !catalog.execute(count).isEmpty()
        ? Optional.of(attempt)
        : Optional.empty();
  }

  /** Takes back an attempt that has only been counted. */
  void withdraw(JobAttempt attempt) {
    amendClaim(attempt, STAYS, RetryPolicy::excused);
  }

  /** Computes verdicts under the attempt's permit. False if this node can't read the run now. */
  boolean compute(JobAttempt attempt, Callable<Trace> load) throws InterruptedException {
    running.put(attempt.id(), attempt);
    if (stopping) {
      attempt.cancel();
    }
    begun.release();
    try {
      attempt.run(load, options);
      CrashPoint.VERDICT_DECIDED.reach();
      return true;
    } catch (IOException e) {
      LOG.warn("{} can't be run here now: {}", attempt.id(), e.getMessage());
      return false;
    }
  }

  /** Publishes what {@link #compute} found, which needs no permit, or else passes the job on. */
  void conclude(JobAttempt attempt, boolean computed) throws InterruptedException {
    try {
      if (attempt.wasTakenAway()) {
        passOnLoss(attempt);
      }
      if (!computed || !publishResult(attempt)) {
        clock.sleep(stopping ? Duration.ZERO : PAUSE.multipliedBy(4));
        amendClaim(attempt, computed ? owners::ableToStore : owners::next, RetryPolicy::excused);
      }
    } finally {
      running.remove(attempt.id());
    }
  }

  private boolean publishResult(JobAttempt attempt) throws InterruptedException {
    Optional<Report> report = attempt.report(false);
    try {
      if (report.isPresent()) {
        publish(attempt, report.get());
      } else {
        recordValidation(attempt);
      }
    } catch (IOException e) {
      LOG.warn("{} can't be finished here now: {}", attempt.id(), e.getMessage());
      return false;
    }
    if (attempt.failure() != null) {
      failures.increment();
      amendClaim(
          attempt, owners::next, claim -> claim.withAttempts(claim.attempts(), attempt.failure()));
    } else if (attempt.continuesAs().isPresent()) {
      Counter.builder("cutcheck.job.preemptions")
          .description("checks that have given way to others")
          .register(metrics)
          .increment();
      amendClaim(attempt, STAYS, RetryPolicy::excused);
    } else if (report.filter(Report::isFinal).isPresent()
        || attempt.hasDoneItsShare() && !attempt.job().assists()) {
      Timer.builder("cutcheck.jobs")
          .description("checks that this node has finished")
          .register(metrics)
          .record(attempt.elapsed());
      LOG.info("checked {} in {} ms", attempt.id(), attempt.elapsed().toMillis());
    } else if (stopping) {
      amendClaim(attempt, STAYS, RetryPolicy::excused);
    }
    return true;
  }

  List<JobAttempt> attempts() {
    return List.copyOf(running.values());
  }

  /**
   * Stops the attempt if its job was cancelled, deleted or finished. One that was moved to another
   * node goes on unless it is long, since it is likely to end first.
   *
   * @param job null if there is none any more
   */
  void review(JobAttempt attempt, QueueQueries.JobState job) {
    if (job == null || attempt.isCancelledBy(job.statuses())) {
      attempt.cancel();
      return;
    }
    attempt.skipDecided(job.statuses());
    if (peers.isSelf(job.claim().owner())) {
      attempt.job().learnFrom(job.claim());
    } else if (attempt.isLong()) {
      attempt.takeAway();
    }
  }

  /** Tells the job's new owner what the move has cost, so that the bound on that goes with it. */
  private void passOnLoss(JobAttempt attempt) {
    changeClaim(attempt, job -> Optional.of(job.claim()));
  }

  /** From now on, publishes the verdicts that slow attempts have so far. */
  void startSaving() {
    var savedAtNanos = new HashMap<JobAttempt, Long>();
    tasks.repeat(
        "watching the jobs",
        PAUSE,
        () -> {
          begun.drainPermits();
          List<JobAttempt> attempts = attempts();
          savedAtNanos.keySet().retainAll(attempts);
          attempts.forEach(attempt -> savedAtNanos.compute(attempt, this::saveIfDue));
          if (attempts.isEmpty()) {
            begun.acquire();
          }
        });
  }

  /** Returns when it was last saved, or else began. */
  private long saveIfDue(JobAttempt attempt, Long savedAtNanos) {
    long last =
        savedAtNanos == null ? clock.nanoTime() - attempt.elapsed().toNanos() : savedAtNanos;
    if (!attempt.isLong()
        && !attempt.job().assists()
        && !clock.hasElapsed(peers.pace(SAVE_EVERY), last)) {
      return last;
    }
    attempt
        .report(true)
        .filter(report -> !report.isFinal())
        .ifPresent(news -> tasks.once("saving verdicts", () -> publish(attempt, news)));
    return clock.nanoTime();
  }

  /** Amends the claim of a job that is still this node's, and gives it to the successor. */
  private void amendClaim(
      JobAttempt attempt,
      BiFunction<FileRow, String, String> successor,
      UnaryOperator<JobClaim> amendment) {
    String self = peers.self().id();
    changeClaim(
        attempt,
        job ->
            job.isJobOf(self)
                ? Optional.of(
                    amendment.apply(job.claim()).movedTo(successor.apply(job.logs(), self)))
                : Optional.empty());
  }

  /**
   * If this is lost, the attempt counts as failed and the job stays here, which costs only time.
   */
  private void changeClaim(JobAttempt attempt, Function<JobRecord, Optional<JobClaim>> change) {
    long lostSeconds = attempt.job().history().lost().toSeconds();
    try {
      for (int tries = 0; tries < CLAIM_TRIES; tries++) {
        Optional<JobRecord> job =
            JobRecord.recent(catalog, attempt.id()).filter(it -> it.check().hasJob());
        JobClaim claim = job.flatMap(change).map(it -> it.havingLost(lostSeconds)).orElse(null);
        if (claim == null
            || !catalog.execute(ChangeClaims.of(job.get().check(), claim)).isEmpty()) {
          return;
        }
      }
    } catch (Unavailable e) {
      LOG.debug("can't amend the claim of {}", attempt.id(), e);
    }
  }

  /** Keeps trying for a while, since a result is worth keeping through an election. */
  private void publish(JobAttempt attempt, Report report) throws IOException, InterruptedException {
    long start = clock.nanoTime();
    while (true) {
      try {
        Validation validation = attempt.unrecordedValidation().orElse(null);
        if (publisher.publishWhole(attempt.record(), report, validation)) {
          attempt.endItsJob();
        } else {
          recordValidation(attempt);
          publisher.publish(attempt.id(), report);
        }
        return;
      } catch (IOException e) {
        if (clock.hasElapsed(KEEP_RESULT, start)) {
          throw e;
        }
        clock.sleep(PAUSE);
      }
    }
  }

  /**
   * A client may be waiting for it. That of a small run goes with its verdicts, if they are quick.
   */
  void recordValidationSoon(JobAttempt attempt) {
    tasks.once(
        "recording a validation",
        () -> {
          clock.sleep(attempt.record().hasSmallLogs() ? SMALL_CHECK : Duration.ZERO);
          if (attempt.isComputing()) {
            recordValidation(attempt);
          }
        });
  }

  private void recordValidation(JobAttempt attempt) throws Unavailable {
    if (attempt.unrecordedValidation().orElse(null) instanceof Validation validation) {
      catalog.execute(new Validate(validation));
      attempt.validationIsRecorded();
    }
  }
}
