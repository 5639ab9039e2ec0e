package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.TimeLimits;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.scheduling.WorkerThread;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the engine before anybody waits for it. A new process needs some three times
 * as long for its first check. So a node that joins a working cluster first rehearses a job that a
 * peer is doing, and throws the result away. Until then it is given jobs only when no other machine
 * has room.
 *
 * <p>A real job is used because generated runs exercise other code than the night's questions do.
 * If the cluster has no large job, nobody is waiting, and the node counts as warm at once.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int SAMPLED_JOBS = 32;

  /** A run that is smaller in both ways is checked quickly even by a cold node. */
  private static final int LEAST_EVENTS = 200_000;

  private static final int LEAST_COST = 20;

  /** After one, the next check still took nearly twice as long as a warm one. */
  private static final int PASSES = 2;

  private static final int MOST_TRIES = 4;
  private static final Duration LONGEST_FOR_MEMORY = Duration.ofSeconds(2);
  private static final Duration LONGEST_FOR_A_JOB = Duration.ofSeconds(10);
  private static final Duration LONGEST = Duration.ofSeconds(60);
  private static final Duration LONGEST_QUESTION = Duration.ofSeconds(6);

  private record Rehearsal(CheckId id, RunRow run, Suite suite) {}

  /** The first few jobs that are no ad-hoc queries. */
  public record SuiteJobs() implements Query<List<JobRecord>> {
    @Override
    public List<JobRecord> read(Rows rows) {
      return CheckTable.JOBS
          .after(rows, JobOrigin.AD_HOC.ordinal())
          .map(entry -> entry.value().check())
          .limit(SAMPLED_JOBS)
          .filter(CheckId::isSuite)
          .map(id -> JobRecord.of(rows, id).orElseThrow())
          .toList();
    }
  }

  private final Catalog catalog;

  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final SuiteCache suites;
  private final CheckOptions options;
  private volatile boolean done;

  public WarmUp(
      Catalog catalog,
      Scheduler scheduler,
      TraceLoader loader,
      SuiteCache suites,
      CheckOptions options) {
    this.catalog = catalog;

    this.scheduler = scheduler;
    this.loader = loader;
    this.suites = suites;
    this.options = options;
  }

  public boolean isDone() {
    return done;
  }

  /** Chooses a job now, and rehearses it in the background. */
  public void start(BackgroundTasks tasks) throws Unavailable {
    done = catalog.readRecent(new SuiteJobs()).stream().noneMatch(this::isWorthIt);
    if (!done) {
      tasks.once("warming up", () -> warmUp(tasks.clock()));
    }
  }

  private Optional<Rehearsal> choose() throws Unavailable {
    for (JobRecord job : catalog.readRecent(new SuiteJobs())) {
      if (isWorthIt(job) && isHarmless(job.claim())) {
        return Optional.of(new Rehearsal(job.id(), job.run(), suites.of(job)));
      }
    }
    return Optional.empty();
  }

  private boolean isWorthIt(JobRecord job) {
    return isLarge(job.run().facts()) && loader.fitsWithEase(job.run().facts());
  }

  /** Many events may take little memory, and few events with large maps much. */
  private boolean isLarge(RunFacts run) {
    return run.events() >= LEAST_EVENTS || scheduler.cost(run.memoryBytes()) >= LEAST_COST;
  }

  /** A job that has been started more than once may be what took its nodes down. */
  private static boolean isHarmless(JobClaim claim) {
    return claim.attempts() <= 1;
  }

  private void warmUp(Clock clock) throws IOException, InterruptedException {
    long start = clock.nanoTime();
    BooleanSupplier timeIsUp = () -> clock.hasElapsed(LONGEST, start);
    try {
      Optional<Rehearsal> job = choose();
      // Just after a change of leader, every job under way is in doubt.
      while (job.isEmpty() && !clock.hasElapsed(LONGEST_FOR_A_JOB, start)) {
        clock.sleep(Duration.ofSeconds(1));
        job = choose();
      }
      for (int passes = 0, tries = 0;
          job.isPresent() && passes < PASSES && tries < MOST_TRIES && !timeIsUp.getAsBoolean();
          tries++) {
        Rehearsal last = job.get();
        passes += rehearse(last, timeIsUp) ? 1 : 0;
        // The run may be deleted meanwhile, so each pass looks for a job anew.
        job = choose().or(() -> Optional.of(last));
      }
      job.ifPresent(
          it ->
              LOG.info("warmed up on {} in {} s", it.run().name(), clock.since(start).toSeconds()));
    } finally {
      done = true;
    }
  }

  /** False if it was cut short. */
  private boolean rehearse(Rehearsal job, BooleanSupplier timeIsUp) throws InterruptedException {
    long memory = TraceLoader.memoryToCheck(job.run(), job.suite());
    try (Permit permit = scheduler.request(WorkClass.SPARE, memory, 0)) {
      permit.requireAdmission(LONGEST_FOR_MEMORY);
      WorkerThread.call(permit, timeIsUp, () -> askAll(job, permit));
      return true;
    } catch (IOException | CancellationException | OutOfMemoryError e) {
      LOG.debug("a rehearsal was cut short", e);
      return false;
    }
  }

  private Void askAll(Rehearsal job, Permit permit) throws IOException {
    Trace trace =
        job.run().isValidated()
            ? loader.load(job.run(), false)
            : RunValidator.read(job.id(), job.run(), loader).trace();
    if (trace == null) {
      throw new CancellationException("its logs are not valid");
    }
    var checker = new Checker(trace);
    for (Question question : job.suite().questions()) {
      permit.beginQuestion(WorkClass.SPARE, TimeLimits.NONE);
      permit.reach();
      try {
        checker.check(question, options.withSafePoint(() -> stopIfSlow(permit)));
      } catch (CancellationException stopped) {
        checker = new Checker(trace); // What it has cached may be half made.
      }
    }
    return null;
  }

  private static void stopIfSlow(Permit permit) {
    WorkerThread.SAFE_POINT.reach();
    if (permit.questionTime().compareTo(LONGEST_QUESTION) > 0) {
      throw new CancellationException("the next question's turn");
    }
  }
}
