package io.cutcheck.cluster.jobs;

import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/**
 * Answers "what are this check's verdicts?" the same on every node, and never with an older state.
 */
public final class ReportReader {
  private static final Duration ASK_OWNER_EVERY = Duration.ofSeconds(1);
  private static final JobProgress QUEUED = new JobProgress(-1, "queued");

  /**
   * A client that has gone is not noticed until its wait is over. Such must not block all calls.
   */
  private final Semaphore waits = new Semaphore(2048);

  private final Catalog catalog;
  private final Peers peers;
  private final VerdictPublisher publisher;
  private final SuiteCache questions;
  private final JobExecutor attempts;
  private final TraceLoader loader;
  private final Engine engine;

  ReportReader(
      Catalog catalog,
      Peers peers,
      VerdictPublisher publisher,
      SuiteCache questions,
      JobExecutor attempts,
      TraceLoader loader,
      Engine engine) {
    this.catalog = catalog;
    this.peers = peers;
    this.publisher = publisher;
    this.questions = questions;
    this.attempts = attempts;
    this.loader = loader;
    this.engine = engine;
  }

  /**
   * The report as soon as it is final, or as it stands when the time is up. Empty if there is no
   * such check. The caller has caught up with the catalog.
   */
  public Optional<Report> await(CheckId id, Duration wait, boolean proofs)
      throws IOException, InterruptedException {
    if (wait.isPositive()) {
      if (!waits.tryAcquire()) {
        throw new Unavailable("too many calls are waiting on this node");
      }
      try {
        awaitFinal(id, System.nanoTime() + wait.toNanos());
      } finally {
        waits.release();
      }
    }
    for (int attempt = 1; ; attempt++) {
      RunEntry run = catalog.runs().read(id.run());
      Optional<CheckEntry> check = catalog.checks().read(id);
      if (check.isEmpty() || !run.exists()) {
        return Optional.empty();
      }
      try {
        Report report = report(run, check.get());
        return Optional.of(proofs ? withProofs(run, check.get(), report) : report);
      } catch (Unavailable e) {
        // A newer report may have replaced the file, or newer holders the old ones.
        if (attempt == 2) {
          throw e;
        }
      }
    }
  }

  private void awaitFinal(CheckId id, long deadline) throws Unavailable, InterruptedException {
    Optional<CheckEntry> check = catalog.checks().read(id);
    for (long left; isOpen(check) && (left = deadline - System.nanoTime()) > 0; ) {
      try {
        Duration slice = Duration.ofNanos(Math.min(left, ASK_OWNER_EVERY.toNanos()));
        check = catalog.checks().awaitChange(check.get(), slice);
      } catch (Unavailable election) {
        if (deadline - System.nanoTime() <= 0 || Thread.currentThread().isInterrupted()) {
          throw election;
        }
      }
      if (isOpen(check)) {
        // A closed port starts the takeover.
        peers.find(check.get().record().claim().owner()).ifPresent(peers::knock);
      }
    }
  }

  private static boolean isOpen(Optional<CheckEntry> check) {
    return check.isPresent() && !check.get().record().finished();
  }

  private Report report(RunEntry run, CheckEntry check) throws IOException {
    Optional<Report> stored = publisher.stored(run, check);
    if (check.record().finished()) {
      return stored.orElseThrow();
    }
    if (stored.isEmpty() && !check.record().statuses().isEmpty()) {
      throw new Unavailable("every copy of the report was lost; it is being computed again");
    }
    JobProgress progress = progress(check.id(), check.record().claim());
    List<Question> asked = questions.of(check).questions();
    var verdicts = new ArrayList<Verdict>();
    for (int i = 0; i < asked.size(); i++) {
      boolean waits = progress.question() >= 0 && progress.question() != i;
      verdicts.add(
          StatusLetters.status(check.record().statuses(), i) != Status.RUNNING
              ? stored.orElseThrow().verdicts().get(i)
              : Verdict.running(asked.get(i), waits ? "queued" : progress.text()));
    }
    RunRecord r = run.record();
    List<String> warnings = stored.map(Report::warnings).orElse(List.of());
    return new Report(
        run.name(),
        Report.ENGINE,
        r.processes(),
        r.events(),
        r.sealed(),
        false,
        warnings,
        verdicts,
        Map.of());
  }

  private JobProgress progress(CheckId id, JobClaim claim) {
    JobProgress progress;
    try {
      Member owner = peers.find(claim.owner()).orElseThrow(() -> new Unavailable("it has left"));
      progress =
          peers.isSelf(owner.id())
              ? progressHere(id)
              : peers.post(owner, "/peer/progress", id, JobProgress.class, ASK_OWNER_EVERY);
    } catch (IOException e) {
      progress = new JobProgress(-1, "waiting for " + claim.owner() + ", or for its successor");
    }
    boolean idle = progress.question() < 0 && RetryPolicy.isSetAside(claim);
    return idle ? new JobProgress(-1, RetryPolicy.describe(claim)) : progress;
  }

  /** What this node is doing about the check, for a peer that is asked about it. */
  public JobProgress progressHere(CheckId id) {
    return attempts.progress(id).orElse(QUEUED);
  }

  /** Proofs are large and deterministic, so they are made again and not stored. */
  private Report withProofs(RunEntry run, CheckEntry check, Report report)
      throws IOException, InterruptedException {
    if (!report.engine().equals(Report.ENGINE)) {
      return report;
    }
    List<Question> asked = questions.of(check).questions();
    var verdicts = new ArrayList<>(report.verdicts());
    if (verdicts.stream().noneMatch(verdict -> verdict.status().isDecided())) {
      return report.withProofs(true);
    }
    return loader.withTrace(
        run,
        trace -> {
          var checker = new Checker(trace);
          for (int i = 0; i < verdicts.size(); i++) {
            Verdict stored = verdicts.get(i);
            if (stored.status().isDecided()) {
              Verdict proved = engine.prove(checker, asked.get(i));
              if (proved.status() == stored.status()
                  && (stored.status() != Status.HELD
                      || proved.outcome().equals(stored.outcome()))) {
                verdicts.set(i, proved.withStats(stored.stats()));
              } else {
                publisher.alarm(check.id(), stored.status(), proved);
              }
            }
          }
          return report.withVerdicts(verdicts).withProofs(true);
        });
  }
}
