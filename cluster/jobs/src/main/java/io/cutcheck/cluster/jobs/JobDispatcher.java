package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckTable.Job;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.JobQueue.Line;
import io.cutcheck.cluster.jobs.QueueQueries.JobState;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Starts the jobs in this node's queue, each when the scheduler admits it. */
public final class JobDispatcher {
  private static final Duration REVIEW_ANYWAY = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration REREAD_WHILE_SET_ASIDE = Duration.ofSeconds(3);

  /**
   * Waiting jobs may keep traces in one part in so many of the memory, besides what is admitted.
   */
  private static final int KEPT_TRACES_DIVISOR = 3;

  /**
   * Holds back the jobs of a run that an upload is about to record, so that its first check does
   * not start before it has the upload's trace. Closing it puts them in line.
   */
  public final class Reservation implements AutoCloseable {
    private final String run;
    private QueuedJob job;

    private Reservation(String run) {
      this.run = run;
    }

    /** The upload has made this run, and has claimed that check of it for this node. */
    public void recorded(RunRow stored, CheckId check, Trace trace) {
      long kept = queue.keptBytes();
      long bytes = stored.facts().memoryBytes();
      boolean fits = kept == 0 || kept + bytes <= scheduler.memoryBytes() / KEPT_TRACES_DIVISOR;
      job =
          QueuedJob.uploaded(
              check,
              stored.facts(),
              Optional.of(trace).filter(_ -> fits),
              scheduler.cost(bytes),
              clock.nanoTime());
    }

    /** The same, where the upload has counted the first attempt too. */
    public void begun(JobRecord record, Trace trace) {
      recorded(record.run(), record.id(), trace);
      if (record.isJobOf(peers.self().id())) {
        job.setBegun(record);
      }
    }

    @Override
    public void close() {
      if (job != null && queue.hold(job.id())) {
        queue.enqueue(job, WorkClass.UPLOAD);
      }
      reserved.end(run).forEach(JobDispatcher.this::offer);
    }
  }

  private final Catalog catalog;
  private final Peers peers;
  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final SuiteCache suites;
  private final JobExecutor executor;
  private final StageTimes stages;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final JobQueue queue = new JobQueue();
  private final ReservedRuns reserved = new ReservedRuns();

  private final Map<CheckId, Permit> underWay = new ConcurrentHashMap<>();

  private boolean reviewIsDue;
  private long reviewedAtNanos;
  private volatile boolean started;
  private volatile boolean stopped;

  public JobDispatcher(
      Catalog catalog,
      Peers peers,
      Scheduler scheduler,
      TraceLoader loader,
      SuiteCache suites,
      JobExecutor executor,
      StageTimes stages,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.scheduler = scheduler;
    this.loader = loader;
    this.suites = suites;
    this.executor = executor;
    this.stages = stages;
    this.tasks = tasks;
    this.clock = tasks.clock();
    reviewedAtNanos = clock.nanoTime();
  }

  /** Starts on this node's queue. Closing the result ends the watch on it. */
  public Catalog.Watch start() {
    started = true;
    executor.startSaving();
    for (Line line : Line.values()) {
      tasks.repeat("starting jobs", Duration.ZERO, () -> dispatchNext(line));
    }
    return new QueueFollower(catalog, peers, tasks, this::offer, queue::size).start(this::review);
  }

  public boolean hasStarted() {
    return started;
  }

  /** Starts no more jobs. */
  public synchronized void stop() {
    stopped = true;
  }

  /** Whether an attempt at it has been admitted, and has not yet published what it found. */
  public boolean isUnderWay(CheckId id) {
    return underWay.containsKey(id);
  }

  public boolean hasAnyUnderWay() {
    return !underWay.isEmpty();
  }

  /** Whether a first check is under way that has not proved long. */
  public boolean isAtFirstCheck() {
    return underWay.values().stream().anyMatch(permit -> permit.isStillShort(WorkClass.UPLOAD));
  }

  /** How many jobs this node has, waiting or running. */
  public int jobs() {
    return queue.size();
  }

  /** For an upload that is about to record a run of this name. */
  public Reservation reserve(String run) {
    reserved.begin(run);
    return new Reservation(run);
  }

  /**
   * The first checks that wait here and that the scheduler does not know of yet, in its unit of
   * cost.
   */
  public long waitingCost() {
    return queue.waitingCost(Line.UPLOAD) + waitingSmallCost();
  }

  /** The part of that which small runs wait behind. */
  public long waitingSmallCost() {
    return queue.waitingCost(Line.SMALL_UPLOAD);
  }

  /** Drops the jobs that were cancelled or taken away, before their turn would show that. */
  private void review(boolean queueHasChanged) throws Unavailable {
    List<JobAttempt> attempts = executor.attempts();
    // Another node's verdicts change nothing in this node's queue.
    reviewIsDue |=
        queueHasChanged
            || attempts.stream().anyMatch(it -> it.job().assists() || it.record().claim().moved());
    if (!reviewIsDue && !clock.hasElapsed(peers.pace(REVIEW_ANYWAY), reviewedAtNanos)) {
      return;
    }
    reviewedAtNanos = clock.nanoTime();
    List<QueuedJob> uploads =
        queue.waitingUploads().stream().filter(job -> job.cost() > 0).toList();
    List<CheckId> starting = queue.beingStarted();
    var ids = new ArrayList<>(starting);
    attempts.forEach(attempt -> ids.add(attempt.id()));
    uploads.forEach(job -> ids.add(job.id()));
    if (ids.isEmpty()) {
      return;
    }
    var open = new HashMap<CheckId, JobState>();
    catalog.readRecent(new QueueQueries.States(ids)).forEach(job -> open.put(job.check(), job));
    attempts.forEach(attempt -> executor.review(attempt, open.get(attempt.id())));
    Predicate<CheckId> isGone =
        id -> !open.containsKey(id) || !peers.isSelf(open.get(id).claim().owner());
    reviewIsDue = attempts.stream().map(JobAttempt::id).anyMatch(isGone);
    for (QueuedJob job : uploads) {
      if (isGone.test(job.id()) && queue.withdraw(job)) {
        release(job);
      }
    }
    if (starting.stream().anyMatch(isGone)) {
      queue.markAllChanged();
    }
  }

  private void offer(Job arrived) {
    if (!reserved.defers(arrived) && queue.hold(arrived.check())) {
      var job = new QueuedJob(arrived.check(), arrived.claim().origin(), clock.nanoTime());
      queue.enqueue(job, job.usualClass());
    }
  }

  private void dispatchNext(Line line) throws IOException, InterruptedException {
    QueuedJob job = queue.take(line);
    try {
      dispatch(job, line, queue.changes(line));
    } catch (IOException | RuntimeException | Error e) {
      requeue(job, line.workClass, Duration.ofSeconds(e instanceof IOException ? 1 : 60));
      throw e;
    } finally {
      queue.passedOn(line);
      queue.noLongerStarting(line);
    }
  }

  private void dispatch(QueuedJob job, Line line, long changesSeen)
      throws IOException, InterruptedException {
    WorkClass workClass = line.workClass;
    Optional<JobRecord> begun = job.justBegun(clock);
    JobRecord record =
        (begun.isPresent() ? begun : JobRecord.recent(catalog, job.id()))
            .filter(it -> it.check().hasJob())
            .orElse(null);
    job.setAssists(record != null && !record.isJobOf(peers.self().id()));
    if (record == null || job.assists() && !isWorthAssisting(job)) {
      release(job);
      return;
    }
    if (stopped) {
      return;
    }
    JobClaim claim = record.claim();
    job.learnFrom(claim);
    if (claim.isSetAside() && !job.hasBackedOff()) {
      tasks.once("a job that is set aside", () -> backOff(job, workClass, claim));
      return;
    }
    Suite suite = suites.of(record);
    boolean alone = RetryPolicy.runsAlone(claim) && workClass != WorkClass.LONG;
    long memory =
        alone ? Permit.ALL_MEMORY : memoryFor(job, record.run(), suite) + suites.heapOf(record);
    long cost = scheduler.cost(record.run().facts().memoryBytes());
    Permit permit = scheduler.request(workClass, job.history(), memory, cost);
    if (claim.moved()) {
      permit.markLate();
    }
    queue.passedOn(line);
    if (!awaitAdmission(job, line, permit, changesSeen)) {
      queue.enqueue(job, workClass);
      return;
    }
    job.setBackedOff(false);
    if (begin(job, permit)) {
      tasks.once("a job", () -> run(job, workClass, record, suite, permit));
    } else {
      permit.close();
    }
  }

  /**
   * A thief must first read the run again, and may take longer than this node would have. So a node
   * that still has the trace, and nothing else in line, takes the questions from the far end.
   */
  private boolean isWorthAssisting(QueuedJob job) {
    return job.keptBytes() > 0
        && !job.isSmallUpload()
        && queue.waitingUploads().isEmpty()
        && !stopped;
  }

  private synchronized boolean begin(QueuedJob job, Permit permit) {
    if (!stopped) {
      underWay.put(job.id(), permit);
    }
    return !stopped;
  }

  /** The pause is for this claim alone, and not for one that a later call has made. */
  private void backOff(QueuedJob job, WorkClass workClass, JobClaim claim)
      throws InterruptedException {
    for (long start = clock.nanoTime(); !clock.hasElapsed(RetryPolicy.pause(claim), start); ) {
      clock.sleep(REREAD_WHILE_SET_ASIDE);
      if (hasChanged(job.id(), claim)) {
        release(job);
        return;
      }
    }
    job.setBackedOff(true);
    queue.enqueue(job, workClass);
  }

  private boolean hasChanged(CheckId id, JobClaim claim) {
    try {
      return executor.ownJob(id).filter(job -> claim.equals(job.claim())).isEmpty();
    } catch (Unavailable notKnownYet) {
      return false;
    }
  }

  /** False, with the permit closed, once this may no longer be the right job to start. */
  private boolean awaitAdmission(QueuedJob job, Line line, Permit permit, long changesSeen)
      throws Unavailable, InterruptedException {
    boolean admitted = false;
    try {
      for (long seen = changesSeen; !permit.awaitAdmission(POLL); ) {
        long changes = queue.changes(line);
        if (stopped
            || changes != seen
                && (!queue.tookLongestWaiting(line) || executor.ownJob(job.id()).isEmpty())) {
          return false;
        }
        seen = changes;
      }
      admitted = true;
      return true;
    } finally {
      if (!admitted) {
        permit.close();
      }
    }
  }

  /** Anybody may ask ad-hoc queries, and many at once, so each is taken at its worst. */
  private static long memoryFor(QueuedJob job, RunRow run, Suite suite) {
    long asked =
        job.id().isAdHoc()
            ? QuestionMemory.of(suite.questions().getFirst(), run.facts().processes())
            : 0;
    return TraceLoader.memoryToCheck(run, suite) + asked;
  }

  private void run(QueuedJob job, WorkClass workClass, JobRecord record, Suite suite, Permit permit)
      throws IOException, InterruptedException {
    JobAttempt attempt = null;
    boolean computed = false;
    try (permit) {
      attempt = executor.begin(job, record, suite, permit).orElse(null);
      if (attempt != null && stopped) {
        executor.withdraw(attempt); // Nothing is computed yet, so it moves with those that wait.
        attempt = null;
      }
      computed = attempt != null && compute(job, attempt);
    } finally {
      if (attempt == null) {
        underWay.remove(job.id());
        requeue(job, workClass, Duration.ofSeconds(1));
      } else {
        conclude(job, attempt, computed);
      }
    }
  }

  private boolean compute(QueuedJob job, JobAttempt attempt) throws InterruptedException {
    RunRow run = attempt.runRow();
    var beganAt = new AtomicLong(endStage(job, Stage.WAITING_TO_CHECK, job.queuedAtNanos()));
    boolean computed =
        executor.compute(
            attempt,
            () -> {
              if (job.takeTrace().orElse(null) instanceof Trace kept) {
                return kept;
              }
              if (!run.isValidated()) {
                Trace trace = attempt.validate(loader);
                executor.recordValidationSoon(attempt);
                beganAt.set(endStage(job, Stage.VALIDATING, beganAt.get()));
                return trace;
              }
              Trace trace = loader.load(run, job.id().isAdHoc());
              beganAt.set(endStage(job, Stage.RELOADING, beganAt.get()));
              return trace;
            });
    endStage(job, Stage.CHECKING, beganAt.get());
    return computed;
  }

  /** Publishes what was computed, and puts what is left of the job back in line. */
  private void conclude(QueuedJob job, JobAttempt attempt, boolean computed)
      throws InterruptedException {
    long beganAt = stages.now();
    try {
      executor.conclude(attempt, computed);
      endStage(job, Stage.PUBLISHING, beganAt);
    } finally {
      underWay.remove(job.id());
      if (attempt.hasEndedItsJob()) {
        queue.release(job.id());
      } else {
        attempt.continuesAs().ifPresentOrElse(next -> queue.enqueue(job, next), () -> release(job));
      }
    }
  }

  /** Other jobs are meant to wait, and would hide how long uploads do. */
  private long endStage(QueuedJob job, Stage stage, long beganAt) {
    return job.usualClass() == WorkClass.UPLOAD ? stages.end(stage, beganAt) : beganAt;
  }

  /**
   * Looks at the catalog afterwards, since what was announced while the job was held is ignored.
   */
  private void release(QueuedJob job) {
    queue.release(job.id());
    tasks.once("a job", () -> offerIfStillOwn(job.id()));
  }

  private void offerIfStillOwn(CheckId id) throws InterruptedException {
    while (true) {
      try {
        for (JobState job : catalog.readRecent(new QueueQueries.States(List.of(id)))) {
          if (peers.isSelf(job.claim().owner())) {
            offer(new Job(id, job.claim()));
          }
        }
        return;
      } catch (Unavailable notKnownYet) {
        clock.sleep(Duration.ofSeconds(1));
      }
    }
  }

  private void requeue(QueuedJob job, WorkClass workClass, Duration pause) {
    tasks.once(
        "a job",
        () -> {
          clock.sleep(pause);
          queue.enqueue(job, workClass);
        });
  }
}
