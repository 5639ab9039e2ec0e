package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.QueueTable.Queued;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the engine before anybody waits for it. A new process needs some three times
 * as long for its first check. So a node that joins a working cluster first rehearses a job that a
 * peer is doing, and throws the result away. Until then it takes uploads only from an overloaded
 * cluster.
 *
 * <p>A real job is used because generated runs exercise other code than the night's questions do.
 * If the cluster has no large job, nobody is waiting, and the node counts as warm at once.
 */
public final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final int SAMPLED_QUEUES = 8;
  private static final int JOBS_A_QUEUE = 2;

  /** A smaller run is checked quickly even by a cold node. */
  private static final int LEAST_EVENTS = 200_000;

  /** After one, the next check still took nearly twice as long as a warm one. */
  private static final int PASSES = 2;

  private static final Duration LONGEST = Duration.ofSeconds(60);
  private static final Duration LONGEST_QUESTION = Duration.ofSeconds(6);

  private record Rehearsal(RunEntry run, Suite suite) {}

  private final Catalog catalog;
  private final Peers peers;
  private final Scheduler scheduler;
  private final TraceLoader loader;
  private final SuiteCache suites;
  private final CheckOptions options;
  private volatile boolean done;

  public WarmUp(
      Catalog catalog,
      Peers peers,
      Scheduler scheduler,
      TraceLoader loader,
      SuiteCache suites,
      CheckOptions options) {
    this.catalog = catalog;
    this.peers = peers;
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
    Optional<Rehearsal> found = choose();
    done = found.isEmpty();
    found.ifPresent(job -> tasks.once("warming up", () -> rehearse(job, tasks)));
  }

  private Optional<Rehearsal> choose() throws Unavailable {
    for (Member peer : peers.sample(SAMPLED_QUEUES)) {
      List<Queued> jobs =
          catalog.queues().of(peer.id()).stream()
              .filter(job -> job.id().isSuite())
              .limit(JOBS_A_QUEUE)
              .toList();
      for (Queued job : jobs) {
        RunEntry run = catalog.runs().read(job.id().run());
        Optional<CheckEntry> check = catalog.checks().read(job.id()).filter(WarmUp::isHarmless);
        if (run.exists() && run.record().events() >= LEAST_EVENTS && check.isPresent()) {
          return Optional.of(new Rehearsal(run, suites.of(check.get())));
        }
      }
    }
    return Optional.empty();
  }

  /** A job that has been started more than once may be what took its nodes down. */
  private static boolean isHarmless(CheckEntry check) {
    return check.record().finished() || check.record().claim().attempts() <= 1;
  }

  private void rehearse(Rehearsal job, BackgroundTasks tasks)
      throws IOException, InterruptedException {
    long start = tasks.clock().nanoTime();
    try (Permit permit =
        scheduler.request(
            WorkClass.SPARE, TraceLoader.memoryToCheck(job.run().record(), job.suite()), 0)) {
      permit.requireAdmission(LONGEST);
      for (int pass = 0; pass < PASSES; pass++) {
        WorkerThread.call(
            permit, () -> tasks.clock().hasElapsed(LONGEST, start), () -> askAll(job, permit));
      }
    } catch (CancellationException e) {
      LOG.debug("the rehearsal was cut short", e);
    } finally {
      done = true;
      LOG.info("warmed up on {} in {} s", job.run().name(), tasks.clock().since(start).toSeconds());
    }
  }

  private Void askAll(Rehearsal job, Permit permit) throws IOException {
    Trace trace = loader.load(job.run(), false);
    var checker = new Checker(trace);
    for (Question question : job.suite().questions()) {
      permit.reach();
      Duration deadline = permit.questionTime().plus(LONGEST_QUESTION);
      try {
        checker.check(question, options.withSafePoint(() -> stopAt(deadline, permit)));
      } catch (CancellationException stopped) {
        checker = new Checker(trace); // What it has cached may be half made.
      }
    }
    return null;
  }

  private static void stopAt(Duration deadline, Permit permit) {
    permit.reach();
    if (permit.questionTime().compareTo(deadline) > 0) {
      throw new CancellationException("the next question's turn");
    }
  }
}
