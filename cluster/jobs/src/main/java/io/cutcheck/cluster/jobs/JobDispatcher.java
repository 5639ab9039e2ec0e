package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.HeldJob.Phase;
import io.cutcheck.cluster.jobs.JobQueue.Line;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.scheduling.StageTimes.Stage;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Holds the jobs that this machine is granted, and starts each when the scheduler admits it. */
public final class JobDispatcher implements JobHolder {
  private static final Duration POLL = Duration.ofMillis(200);

  private static final Duration LONGEST_SMALL_JOB = Duration.ofMillis(500);

  /** So many small jobs last until more have come. */
  private static final int AMPLE_A_CORE = 16;

  private final Catalog catalog;
  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final SuiteCache suites;
  private final JobExecutor executor;
  private final StageTimes stages;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final JobQueue queue = new JobQueue();
  private final Map<CheckId, Permit> underWay = new ConcurrentHashMap<>();
  private volatile Runnable wantsMore = () -> {};
  private final AtomicLong smallJobNanos = new AtomicLong(Duration.ofMillis(50).toNanos());
  private volatile boolean stopped;

  public JobDispatcher(
      Catalog catalog,
      Scheduler scheduler,
      TraceLoader loader,
      SuiteCache suites,
      JobExecutor executor,
      StageTimes stages,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.scheduler = scheduler;
    this.loader = loader;
    this.suites = suites;
    this.executor = executor;
    this.stages = stages;
    this.tasks = tasks;
    this.clock = tasks.clock();
  }

  @Override
  public void start(Runnable listener) {
    wantsMore = listener;
    executor.startSaving();
    for (Line line : Line.values()) {
      tasks.repeat("starting jobs", Duration.ZERO, () -> dispatchNext(line));
    }
  }

  /** Starts no more jobs, and gives back those that it has not begun, or has only just. */
  public void stop() {
    synchronized (this) {
      stopped = true;
    }
    queue.all().stream()
        .filter(job -> !isUnderWay(job.id()) || hasJustBegun(job))
        .forEach(this::end);
    wantsMore.run();
  }

  private boolean hasJustBegun(QueuedJob job) {
    return !job.isSmallUpload()
        && executor.attemptAt(job.id()).filter(JobAttempt::hasJustBegun).isPresent();
  }

  @Override
  public Duration usualSmallJob() {
    return Duration.ofNanos(smallJobNanos.get());
  }

  @Override
  public boolean hasStopped() {
    return stopped;
  }

  @Override
  public void accept(JobRecord record, boolean inDoubt) {
    long cost = scheduler.cost(record.run().facts().memoryBytes());
    var job = new QueuedJob(record, inDoubt, cost, clock);
    if (!stopped && queue.hold(job)) {
      queue.enqueue(job, job.usualClass());
    }
  }

  @Override
  public void end(CheckId id, long since) {
    queue.find(id).filter(job -> job.since() == since).ifPresent(this::end);
  }

  @Override
  public synchronized void giveBack(CheckId id) {
    queue.find(id).filter(_ -> !isUnderWay(id)).ifPresent(this::end);
    wantsMore.run();
  }

  private void end(QueuedJob job) {
    job.end();
    if (queue.withdraw(job)) {
      queue.release(job);
    }
    executor.attemptAt(job.id()).ifPresent(JobAttempt::takeAway);
  }

  @Override
  public List<HeldJob> held() {
    return queue.all().stream().filter(job -> !job.hasEnded()).map(this::describe).toList();
  }

  /** Whether it holds the job, if only to publish what it has. */
  public boolean holds(CheckId id) {
    return queue.find(id).isPresent();
  }

  private HeldJob describe(QueuedJob job) {
    Phase phase = job.phase();
    if (phase != Phase.RUNNING
        || !(executor.attemptAt(job.id()).orElse(null) instanceof JobAttempt attempt)) {
      return new HeldJob(job.id(), job.since(), phase, null, HeldJob.Effort.NONE);
    }
    if (attempt.isLong()) {
      phase = attempt.isOutranked() ? Phase.PAUSED : Phase.LONG;
    }
    return new HeldJob(job.id(), job.since(), phase, attempt.progress(), attempt.effort());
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

  /** How many jobs this machine has, waiting or running. */
  public int jobs() {
    return queue.size();
  }

  /** The first checks of small runs that wait here, in the scheduler's unit of cost. */
  public long waitingSmallCost() {
    return queue.waitingCost(Line.SMALL_UPLOAD) + queue.waitingCost(Line.SMALL_AWAITED);
  }

  private void dispatchNext(Line line) throws IOException, InterruptedException {
    QueuedJob job = queue.take(line);
    try {
      dispatch(job, line, queue.changes(line));
    } catch (IOException | RuntimeException | Error e) {
      giveBackAfter(Duration.ofSeconds(e instanceof IOException ? 1 : 60), job);
      throw e;
    } finally {
      queue.passedOn(line);
    }
  }

  private void dispatch(QueuedJob job, Line line, long changesSeen)
      throws IOException, InterruptedException {
    WorkClass workClass = line.workClass;
    JobRecord record = job.hasEnded() ? null : recordOf(job).orElse(null);
    if (record == null) {
      release(job);
      return;
    }
    job.learnFrom(record.claim());
    Suite suite = suites.of(record);
    boolean alone = RetryPolicy.runsAlone(record.claim()) && workClass != WorkClass.LONG;
    long memory = memoryFor(job, record.run(), suite) + suites.heapOf(record);
    Permit permit =
        record.isAwaited() && !alone
            ? scheduler.requestToAcknowledge(job.history(), memory, job.cost())
            : scheduler.request(
                workClass, job.history(), alone ? Permit.ALL_MEMORY : memory, job.cost());
    if (alone && record.run().isValidated()) {
      permit.mayShrinkTo(memory);
    }
    queue.passedOn(line);
    if (!awaitAdmission(job, line, permit, changesSeen)) {
      if (permit.acknowledges()) {
        release(job); // Its client is better served by a machine that has no protected work.
      } else {
        queue.enqueue(job, workClass);
      }
    } else if (begin(job, permit)) {
      tasks.once("a job", () -> run(job, record, suite, permit));
    } else {
      permit.close();
      release(job);
    }
  }

  private Optional<JobRecord> recordOf(QueuedJob job) throws Unavailable {
    Optional<JobRecord> granted = job.justGranted();
    Optional<JobRecord> record =
        granted.isPresent() ? granted : JobRecord.recent(catalog, job.id()).filter(job::is);
    return record.isEmpty() ? record : Optional.of(suites.withInputs(record.get()));
  }

  private synchronized boolean begin(QueuedJob job, Permit permit) {
    boolean begins = !stopped && !job.hasEnded();
    if (begins) {
      underWay.put(job.id(), permit);
      job.forgetGrant();
      job.enter(Phase.RUNNING);
    }
    return begins;
  }

  /** False, with the permit closed, once this may no longer be the right job to start. */
  private boolean awaitAdmission(QueuedJob job, Line line, Permit permit, long changesSeen)
      throws InterruptedException {
    boolean admitted = false;
    try {
      while (!permit.awaitAdmission(POLL)) {
        boolean hasRivals = line.workClass != WorkClass.UPLOAD && !queue.tookLongestWaiting(line);
        boolean isShutOut = permit.acknowledges() && !scheduler.fitsBesideProtected(permit);
        if (job.hasEnded() || isShutOut || hasRivals && queue.changes(line) != changesSeen) {
          return false;
        }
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

  private void run(QueuedJob job, JobRecord record, Suite suite, Permit permit)
      throws IOException, InterruptedException {
    JobAttempt attempt = null;
    boolean computed = false;
    try (permit) {
      attempt = executor.begin(job, record, suite, permit).orElse(null);
      if (attempt != null && stopped) {
        executor.withdraw(attempt); // Nothing is computed yet, so it goes with those that wait.
        attempt = null;
      }
      computed = attempt != null && compute(job, attempt);
    } finally {
      if (attempt == null) {
        underWay.remove(job.id());
        giveBackAfter(stopped ? Duration.ZERO : POLL, job);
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
              if (!run.isValidated()) {
                Trace trace = attempt.validate(loader);
                executor.afterValidation(attempt);
                beganAt.set(endStage(job, Stage.VALIDATING, beganAt.get()));
                return trace;
              }
              Trace trace = loader.load(run, job.id().isAdHoc());
              beganAt.set(endStage(job, Stage.RELOADING, beganAt.get()));
              return trace;
            });
    endStage(job, Stage.CHECKING, beganAt.get());
    if (computed && job.isSmallUpload()) {
      long nanos = Math.min(attempt.elapsed().toNanos(), LONGEST_SMALL_JOB.toNanos());
      smallJobNanos.updateAndGet(usual -> usual + (nanos - usual) / 8);
    }
    return computed;
  }

  /** Publishes what was computed. What is left of the job goes back in line, or to the leader. */
  private void conclude(QueuedJob job, JobAttempt attempt, boolean computed)
      throws InterruptedException {
    long beganAt = stages.now();
    job.enter(computed ? Phase.ENDING : Phase.LATE);
    if (queue.waiting() <= AMPLE_A_CORE * scheduler.cores()) {
      wantsMore.run();
    }
    try {
      executor.conclude(attempt, computed);
      endStage(job, Stage.PUBLISHING, beganAt);
    } finally {
      underWay.remove(job.id());
      if (!stopped && attempt.continuesAs().orElse(null) instanceof WorkClass next) {
        queue.enqueue(job, next);
      } else if (computed && attempt.hasDecidedAll()) {
        queue.release(job);
      } else {
        release(job);
      }
    }
  }

  /** Other jobs are meant to wait, and would hide how long uploads do. */
  private long endStage(QueuedJob job, Stage stage, long beganAt) {
    return job.usualClass() == WorkClass.UPLOAD ? stages.end(stage, beganAt) : beganAt;
  }

  private void release(QueuedJob job) {
    queue.release(job);
    wantsMore.run();
  }

  /** Meanwhile it takes up room, so that a machine on which all jobs fail is given few. */
  private void giveBackAfter(Duration pause, QueuedJob job) {
    job.enter(Phase.STUCK);
    tasks.once(
        "a job",
        () -> {
          clock.sleep(pause);
          release(job);
        });
  }
}
