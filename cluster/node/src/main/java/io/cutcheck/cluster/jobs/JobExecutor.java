package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.query.Report;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.Trace;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs that are running here, and what the catalog is told as each begins, goes on and ends.
 */
final class JobExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(JobExecutor.class);
  private static final Duration KEEP_RESULT = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration SAVE_EVERY = Duration.ofSeconds(10);

  private final Catalog catalog;
  private final Peers peers;
  private final VerdictPublisher publisher;
  private final Engine engine;
  private final OwnerSelector owners;
  private final MeterRegistry metrics;
  private final BackgroundTasks chores;
  private final Map<CheckId, JobAttempt> running = new ConcurrentHashMap<>();

  JobExecutor(
      Catalog catalog,
      Peers peers,
      VerdictPublisher publisher,
      Engine engine,
      MeterRegistry metrics,
      BackgroundTasks chores) {
    this.catalog = catalog;
    this.peers = peers;
    this.publisher = publisher;
    this.engine = engine;
    this.owners = new OwnerSelector(peers);
    this.metrics = metrics;
    this.chores = chores;
  }

  boolean isMine(CheckEntry check) {
    return !check.record().finished() && peers.isSelf(check.record().claim().owner());
  }

  Optional<JobProgress> progress(CheckId id) {
    return Optional.ofNullable(running.get(id)).map(JobAttempt::progress);
  }

  List<String> searches() {
    return running.values().stream()
        .filter(JobAttempt::isLong)
        .map(j -> j.id().toString())
        .toList();
  }

  /** Records the strike first: a job that takes the node down has no chance to do so after. */
  Optional<JobAttempt> begin(CheckId id, Suite suite, Gate.Ticket ticket, Priority priority)
      throws IOException {
    RunEntry run = catalog.runs().read(id.run());
    CheckEntry check = catalog.checks().read(id).filter(this::isMine).orElse(null);
    if (check == null || !run.exists()) {
      return Optional.empty();
    }
    var job = new JobAttempt(id, run, suite, ticket, priority);
    publisher.stored(run, check).ifPresent(job::resume);
    JobClaim claim = check.record().claim();
    var struck = check.record().with(claim.withStrikes(claim.strikes() + 1, claim.failure()));
    return catalog.change(run).update(check, struck).commit() ? Optional.of(job) : Optional.empty();
  }

  void finish(JobAttempt job, TraceLoader.Work<RunEntry, Trace> source)
      throws InterruptedException {
    long start = System.nanoTime();
    running.put(job.id(), job);
    chores.once("watch", () -> watch(job));
    try {
      job.work(source, engine);
      CrashPoint.VERDICT_DECIDED.reach();
      Optional<Report> report = job.report(false);
      if (report.isPresent()) {
        persist(() -> publisher.publish(job.id(), job.run().record().trace(), report.get()));
      }
      if (job.failure() != null) {
        metrics.counter("cutcheck.job.failures").increment();
        amend(job, true, claim -> claim.withStrikes(claim.strikes(), job.failure()));
      } else if (job.deferred()) {
        amend(job, false, RetryPolicy::excused);
      } else if (report.filter(Report::isFinal).isPresent()) {
        Duration time = Duration.ofNanos(System.nanoTime() - start);
        metrics.timer("cutcheck.jobs").record(time);
        LOG.info("checked {} in {} ms", job.id(), time.toMillis());
      }
    } catch (IOException e) {
      LOG.warn("{} can't be finished here now: {}", job.id(), e.getMessage());
      Thread.sleep(PAUSE.multipliedBy(4));
      amend(job, true, RetryPolicy::excused);
    } finally {
      running.remove(job.id());
    }
  }

  /** While a job is slow: makes way for others, saves what it has, stops if it is not wanted. */
  private void watch(JobAttempt job) throws InterruptedException {
    long savedAt = System.nanoTime();
    for (int tick = 1; running.get(job.id()) == job; tick++) {
      Thread.sleep(PAUSE);
      if (job.makeWay() || System.nanoTime() - savedAt > SAVE_EVERY.toNanos()) {
        savedAt = System.nanoTime();
        Optional<Report> news = job.report(true).filter(report -> !report.isFinal());
        boolean ask = tick % 10 == 0;
        if (news.isPresent() || ask) {
          chores.once("save", () -> save(job, news, ask));
        }
      }
    }
  }

  private void save(JobAttempt job, Optional<Report> news, boolean askIfWanted)
      throws IOException, InterruptedException {
    if (news.isPresent()) {
      persist(() -> publisher.publish(job.id(), job.run().record().trace(), news.get()));
    }
    if (askIfWanted && ownRecord(job, catalog.runs().read(job.id().run())).isEmpty()) {
      job.cancel();
    }
  }

  private Optional<CheckEntry> ownRecord(JobAttempt job, RunEntry run) throws IOException {
    return run.exists() && run.record().trace().equals(job.run().record().trace())
        ? catalog.checks().read(job.id()).filter(this::isMine)
        : Optional.empty();
  }

  /** If this is lost, the strike stands and the job stays here, which costs only time. */
  private void amend(JobAttempt job, boolean move, UnaryOperator<JobClaim> amendment) {
    try {
      RunEntry run = catalog.runs().read(job.id().run());
      Optional<CheckEntry> check = ownRecord(job, run);
      if (check.isPresent()) {
        JobClaim claim = amendment.apply(check.get().record().claim());
        String owner =
            move ? owners.other(run, claim.owner()).orElse(claim.owner()) : claim.owner();
        var record = check.get().record().with(claim.movedTo(owner));
        catalog.change(run).update(check.get(), record).commit();
      }
    } catch (IOException e) {
      LOG.debug("can't amend the claim of {}", job.id(), e);
    }
  }

  /** A result is worth keeping through an election. */
  private static void persist(BackgroundTasks.Task step) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + KEEP_RESULT.toNanos();
    while (true) {
      try {
        step.run();
        return;
      } catch (IOException e) {
        if (System.nanoTime() - deadline > 0) {
          throw e;
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
