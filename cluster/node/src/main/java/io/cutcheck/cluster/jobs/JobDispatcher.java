package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.JobOrigin;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Trace;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;

/** Starts the jobs in this node's queue, each when the scheduler admits it. */
public final class JobDispatcher {
  private static final Duration RELIST_EVERY = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final List<WorkClass> JOB_CLASSES =
      List.of(WorkClass.UPLOAD, WorkClass.AD_HOC, WorkClass.RECHECK, WorkClass.LONG);

  /**
   * A job that is held by its caller, so that the dispatcher does not start it. Closing it
   * publishes what was computed, and hands whatever is left of the job back to the dispatcher.
   */
  public final class Reservation implements AutoCloseable {
    private final QueuedJob job;
    private final WorkClass workClass;
    private final Duration retryAfter;
    private JobAttempt attempt;
    private boolean computed;

    private Reservation(QueuedJob job, WorkClass workClass, Duration retryAfter) {
      this.job = job;
      this.workClass = workClass;
      this.retryAfter = retryAfter;
    }

    /** Runs the job that was recorded with this run, on the trace that its upload has just read. */
    public void compute(RunEntry run, Trace trace, Permit permit)
        throws IOException, InterruptedException {
      Suite suite = suites.suite(job.id().name()).orElseThrow();
      compute(new JobAttempt(job, run, suite, permit, clock), () -> loader.uploaded(run, trace));
    }

    private void compute(JobAttempt begun, Callable<Trace> load) throws InterruptedException {
      attempt = begun;
      computed = executor.compute(attempt, load);
    }

    @Override
    public void close() {
      if (attempt == null) {
        requeue(job, workClass, retryAfter);
        return;
      }
      try {
        executor.conclude(attempt, computed);
      } catch (InterruptedException stopping) {
        Thread.currentThread().interrupt();
      } finally {
        attempt.continuesAs().ifPresentOrElse(next -> queue.enqueue(job, next), () -> release(job));
      }
    }
  }

  private final Catalog catalog;
  private final Peers peers;
  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final SuiteCache suites;
  private final JobExecutor executor;
  private final BackgroundTasks tasks;
  private final Clock clock;
  private final JobQueue queue = new JobQueue();
  private final Semaphore relist = new Semaphore(1);

  public JobDispatcher(
      Catalog catalog,
      Peers peers,
      Scheduler scheduler,
      TraceLoader loader,
      SuiteCache suites,
      JobExecutor executor,
      BackgroundTasks tasks) {
    this.catalog = catalog;
    this.peers = peers;
    this.scheduler = scheduler;
    this.loader = loader;
    this.suites = suites;
    this.executor = executor;
    this.tasks = tasks;
    this.clock = tasks.clock();
  }

  /** Starts on this node's queue. Closing the result ends the watch on it. */
  public Closeable start() {
    for (WorkClass workClass : JOB_CLASSES) {
      tasks.repeat("starting jobs", Duration.ZERO, () -> dispatchNext(workClass));
    }
    tasks.repeat(
        "listing jobs",
        POLL,
        () -> {
          clock.await(RELIST_EVERY, relist::tryAcquire);
          catalog.queues().of(peers.self().id()).forEach(job -> offer(job.id(), job.origin()));
        });
    return catalog
        .queues()
        .watch(peers.self().id(), job -> offer(job.id(), job.origin()), this::relistSoon);
  }

  /** How many jobs this node has, waiting or running. */
  public int jobs() {
    return queue.size();
  }

  /** Reserves the job that an upload is about to record. Empty if this node holds it already. */
  public Optional<Reservation> reserve(CheckId id) {
    var job = new QueuedJob(id, JobOrigin.UPLOAD, clock.nanoTime());
    return queue.hold(id)
        ? Optional.of(new Reservation(job, WorkClass.UPLOAD, Duration.ZERO))
        : Optional.empty();
  }

  /** Drops the jobs that were cancelled, without waiting for the next periodic look at them. */
  public void review() throws Unavailable {
    catalog.catchUp();
    executor.reviewAll();
    queue.markAllChanged();
  }

  private void offer(CheckId id, JobOrigin origin) {
    if (queue.hold(id)) {
      var job = new QueuedJob(id, origin, clock.nanoTime());
      queue.enqueue(job, job.usualClass());
    }
  }

  private void relistSoon() {
    relist.drainPermits();
    relist.release();
  }

  private void dispatchNext(WorkClass workClass) throws IOException, InterruptedException {
    QueuedJob job = queue.take(workClass);
    try {
      dispatch(job, workClass, queue.changes(workClass));
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      requeue(job, workClass, Duration.ofSeconds(e instanceof IOException ? 1 : 60));
      throw e;
    }
  }

  private void dispatch(QueuedJob job, WorkClass workClass, long changesSeen)
      throws IOException, InterruptedException {
    RunEntry run = catalog.runs().read(job.id().run());
    Optional<CheckEntry> check = executor.ownJob(job.id());
    if (check.isEmpty() || !run.exists()) {
      release(job);
      return;
    }
    JobClaim claim = check.get().record().claim();
    if (RetryPolicy.isSetAside(claim) && !job.hasBackedOff()) {
      job.setBackedOff(true);
      requeue(job, workClass, RetryPolicy.pause(claim));
      return;
    }
    Suite suite = suites.of(check.get());
    boolean alone = RetryPolicy.runsAlone(claim) && workClass != WorkClass.LONG;
    long memory = alone ? Permit.ALL_MEMORY : TraceLoader.memoryToCheck(run.record());
    Permit permit =
        scheduler.request(
            workClass, job.history(), memory, TraceLoader.cost(run.record().memoryBytes()));
    while (!permit.awaitAdmission(POLL)) {
      if (queue.changes(workClass) != changesSeen) {
        permit.close();
        queue.enqueue(job, workClass);
        return;
      }
    }
    job.setBackedOff(false);
    tasks.once("a job", () -> run(job, workClass, suite, permit));
  }

  private void run(QueuedJob job, WorkClass workClass, Suite suite, Permit permit)
      throws IOException, InterruptedException {
    try (var reservation = new Reservation(job, workClass, Duration.ofSeconds(1));
        permit) {
      Optional<JobAttempt> attempt = executor.begin(job, suite, permit);
      if (attempt.isPresent()) {
        reservation.compute(
            attempt.get(), () -> loader.load(attempt.get().runEntry(), job.id().isAdHoc()));
      }
    }
  }

  /**
   * Looks at the catalog afterwards, since what was announced while the job was held is ignored.
   */
  private void release(QueuedJob job) {
    queue.release(job.id());
    tasks.once(
        "a job",
        () ->
            executor
                .ownJob(job.id())
                .ifPresent(check -> offer(job.id(), check.record().claim().origin())));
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
