package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.job.AmendClaim;
import io.cutcheck.cluster.catalog.job.Validate;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs attempts at jobs, and tells the catalog as each begins, makes progress and ends. */
public final class JobExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(JobExecutor.class);
  private static final Duration FOR_A_SAVE = Duration.ofSeconds(30);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(8);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration SMALL_CHECK = Duration.ofMillis(300);
  private static final int CLAIM_TRIES = 3;

  private final Catalog catalog;

  private final JobResults results;
  private final Function<QuestionContext, CheckOptions> options;
  private final long memoryBytes;
  private final Supplier<Duration> saveEvery;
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
   * @param memoryBytes what a run may take here
   * @param saveEvery after how much computing an attempt publishes the verdicts that it has so far
   */
  public JobExecutor(
      Catalog catalog,
      JobResults results,
      Function<QuestionContext, CheckOptions> options,
      long memoryBytes,
      Supplier<Duration> saveEvery,
      MeterRegistry metrics,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.results = results;
    this.options = options;
    this.memoryBytes = memoryBytes;
    this.saveEvery = saveEvery;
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

  Optional<JobAttempt> attemptAt(CheckId id) {
    return Optional.ofNullable(running.get(id));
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

  /**
   * Counts the attempt first, unless it is the first.
   *
   * @return empty if the claim has changed since the record was read
   */
  Optional<JobAttempt> begin(QueuedJob job, JobRecord record, Suite suite, Permit permit)
      throws IOException {
    var attempt = new JobAttempt(job, record, results.stored(record.check()), suite, permit, clock);
    JobClaim claim = record.claim();
    boolean counts = job.isInDoubt() || RetryPolicy.isSuspect(claim);
    if (counts
        && !catalog.execute(
            new AmendClaim(job.id(), claim, RetryPolicy.started(claim), memoryBytes))) {
      return Optional.empty();
    }
    job.setCounted(counts);
    return Optional.of(attempt);
  }

  /** Takes back an attempt that has only been counted. */
  void withdraw(JobAttempt attempt) {
    excuse(attempt);
  }

  /** Computes verdicts under the attempt's permit. False if this node can't read the run now. */
  boolean compute(JobAttempt attempt, Callable<Trace> load) throws InterruptedException {
    running.put(attempt.id(), attempt);
    if (stopping) {
      attempt.cancel();
    }
    if (attempt.job().hasEnded()) {
      attempt.takeAway();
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

  /** Publishes what {@link #compute} found, which needs no permit. */
  void conclude(JobAttempt attempt, boolean computed) throws InterruptedException {
    try {
      if (!computed || !publishResult(attempt)) {
        clock.sleep(stopping ? Duration.ZERO : PAUSE.multipliedBy(4));
        excuse(attempt);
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
      amendClaim(attempt, claim -> RetryPolicy.failed(claim, attempt.failure()));
    } else if (attempt.continuesAs().isPresent()) {
      Counter.builder("cutcheck.job.preemptions")
          .description("checks that have given way to others")
          .register(metrics)
          .increment();
      excuse(attempt);
    } else if (report.filter(Report::isFinal).isPresent()) {
      Timer.builder("cutcheck.jobs")
          .description("checks that this node has finished")
          .register(metrics)
          .record(attempt.elapsed());
      LOG.info("checked {} in {} ms", attempt.id(), attempt.elapsed().toMillis());
    } else if (stopping || attempt.wasTakenAway()) {
      excuse(attempt);
    }
    return true;
  }

  private List<JobAttempt> attempts() {
    return List.copyOf(running.values());
  }

  /** From now on, publishes the verdicts that slow attempts have so far. */
  void startSaving() {
    var workedWhenSaved = new HashMap<JobAttempt, Duration>();
    tasks.repeat(
        "watching the jobs",
        PAUSE,
        () -> {
          begun.drainPermits();
          List<JobAttempt> attempts = attempts();
          workedWhenSaved.keySet().retainAll(attempts);
          attempts.forEach(attempt -> workedWhenSaved.compute(attempt, this::saveIfDue));
          attempts.stream()
              .filter(it -> it.isLong() && it.job().becomesLong())
              .forEach(this::learnLosses);
          if (attempts.isEmpty()) {
            begun.acquire();
          }
        });
  }

  /** A machine that the job was taken from notes what that has cost only after the new grant. */
  private void learnLosses(JobAttempt attempt) {
    tasks.once(
        "reading a long job's claim",
        () ->
            JobRecord.recent(catalog, attempt.id())
                .filter(attempt.job()::is)
                .ifPresent(job -> attempt.job().learnFrom(job.claim())));
  }

  /** Returns how much it had worked when it was last saved. That is what a crash would not cost. */
  private Duration saveIfDue(JobAttempt attempt, Duration workedWhenSaved) {
    Duration last = workedWhenSaved == null ? Duration.ZERO : workedWhenSaved;
    Duration worked = Duration.ofMillis(attempt.effort().workedMillis());
    if (!attempt.isLong() && worked.minus(last).compareTo(saveEvery.get()) < 0) {
      return last;
    }
    attempt
        .report(true)
        .filter(report -> !report.isFinal())
        .ifPresent(news -> tasks.once("saving verdicts", () -> publish(attempt, news)));
    return worked;
  }

  /** The attempt has ended through no fault of the job's. */
  private void excuse(JobAttempt attempt) {
    if (attempt.job().isCounted()) {
      amendClaim(attempt, RetryPolicy::excused);
    } else if (attempt.job().history().lost().toSeconds()
        > attempt.record().claim().lostSeconds()) {
      amendClaim(attempt, UnaryOperator.identity());
    }
  }

  /**
   * It also notes what the job has lost, so that the bound on that goes with it. If this fails, the
   * attempt counts as a crash, which costs only time.
   */
  private void amendClaim(JobAttempt attempt, UnaryOperator<JobClaim> amendment) {
    long lostSeconds = attempt.job().history().lost().toSeconds();
    try {
      for (int tries = 0; tries < CLAIM_TRIES; tries++) {
        JobClaim seen =
            JobRecord.recent(catalog, attempt.id())
                .filter(attempt.job()::is)
                .map(JobRecord::claim)
                .orElse(null);
        if (seen == null
            || catalog.execute(
                new AmendClaim(
                    attempt.id(),
                    seen,
                    amendment.apply(seen).havingLost(lostSeconds),
                    memoryBytes))) {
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
    boolean wasComputing = attempt.isComputing();
    Duration patience = wasComputing ? FOR_A_SAVE : results.patience();
    while (true) {
      try {
        results.deliver(attempt.record(), report, attempt.unrecordedValidation().orElse(null));
        attempt.validationIsRecorded();
        return;
      } catch (IOException e) {
        // A later report has all that one of an attempt which has since ended had.
        boolean isOutdated = wasComputing && !attempt.isComputing();
        if (isOutdated
            || e instanceof JobResults.Undeliverable
            || clock.hasElapsed(attempt.job().hasEnded() ? LONGEST_PAUSE : patience, start)) {
          throw e;
        }
        clock.sleep(
            Duration.ofMillis(
                Math.clamp(
                    clock.since(start).toMillis() / 4,
                    PAUSE.toMillis(),
                    LONGEST_PAUSE.toMillis())));
      }
    }
  }

  /**
   * A client may be waiting for it. That of a small run goes with its verdicts, if they are quick.
   * A job that may kill its machine records it before any question.
   */
  void afterValidation(JobAttempt attempt) throws Unavailable {
    if (attempt.job().isCounted()) {
      attempt.becomeOrdinary();
      recordValidation(attempt);
      return;
    }
    if (!attempt.record().hasSmallLogs()) {
      attempt.becomeOrdinary();
    }
    tasks.once(
        "recording a validation",
        () -> {
          clock.sleep(attempt.record().hasSmallLogs() ? SMALL_CHECK : Duration.ZERO);
          if (attempt.isComputing()) {
            attempt.becomeOrdinary();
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
