package io.cutcheck.previous.reports;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.JobClaim;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.JobExecutor;
import io.cutcheck.previous.jobs.JobProgress;
import io.cutcheck.previous.jobs.RetryPolicy;
import io.cutcheck.previous.jobs.StatusLetters;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.previous.jobs.VerdictPublisher;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Reads a check's report, and can wait until it is finished. It reads only what the catalog has
 * recorded, so every node gives the same answer, and never an older one.
 */
public final class ReportReader {
  private static final Duration ASK_OWNER_EVERY = Duration.ofSeconds(1);
  private static final int CHARACTERS_A_PLACE = 8 << 10;
  private static final JobProgress QUEUED = new JobProgress(-1, "queued");

  private static final Outcome ERROR_LOST =
      new Outcome.Failed("the report with the error was lost");

  private record Snapshot(RunEntry run, CheckEntry check, Report report) {}

  /**
   * A client that has gone is not noticed until its wait is over. Such must not block all calls.
   */
  private final Semaphore waits = new Semaphore(2048);

  private final Catalog catalog;
  private final Peers peers;
  private final VerdictPublisher publisher;
  private final SuiteCache questions;
  private final JobExecutor executor;
  private final ProofService proofs;
  private final Clock clock;

  public ReportReader(
      Catalog catalog,
      Peers peers,
      VerdictPublisher publisher,
      SuiteCache questions,
      JobExecutor executor,
      ProofService proofs,
      Clock clock) {
    this.catalog = catalog;
    this.peers = peers;
    this.publisher = publisher;
    this.questions = questions;
    this.executor = executor;
    this.proofs = proofs;
    this.clock = clock;
  }

  /**
   * The report as soon as nothing in it is running, or as it stands when the time is up. Empty if
   * there is no such check. The caller has caught up with the catalog.
   */
  public Optional<Report> await(CheckId id, Duration wait)
      throws IOException, InterruptedException {
    return read(id, wait).map(Snapshot::report);
  }

  /** The same with proofs, which are computed for as long as the client is there. */
  public Optional<Report> awaitWithProofs(CheckId id, Duration wait, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    Snapshot found = read(id, wait).orElse(null);
    return found == null
        ? Optional.empty()
        : Optional.of(proofs.withProofs(found.run(), found.check(), found.report(), clientGone));
  }

  private Optional<Snapshot> read(CheckId id, Duration wait)
      throws IOException, InterruptedException {
    if (wait.isPositive()) {
      int places = placesToWait(id);
      if (waits.tryAcquire(places)) {
        try {
          awaitFinal(id, clock.nanoTime() + wait.toNanos());
        } finally {
          waits.release(places);
        }
      } else if (isOpen(catalog.checks().read(id))) {
        // Only then, or those who wait would keep everybody else from their finished reports.
        throw new Unavailable("too many calls are waiting on this node");
      }
    }
    for (int attempt = 1; ; attempt++) {
      RunEntry run = catalog.runs().read(id.run());
      Optional<CheckEntry> check = catalog.checks().read(id);
      // If the name has passed to another run, there was a moment at which it had no check.
      if (check.isEmpty() || !run.exists() || !catalog.runs().isStill(run)) {
        return Optional.empty();
      }
      try {
        return Optional.of(new Snapshot(run, check.get(), report(run, check.get())));
      } catch (Unavailable e) {
        // A newer report may have replaced the file, or the run may have moved to other replicas.
        if (attempt == 2) {
          throw e;
        }
      }
    }
  }

  /** A call holds the record while it waits, so one for a long query counts as several. */
  private int placesToWait(CheckId id) throws Unavailable {
    Optional<CheckEntry> check = id.isAdHoc() ? catalog.checks().read(id) : Optional.empty();
    return 1
        + check.map(found -> found.record().question().length() / CHARACTERS_A_PLACE).orElse(0);
  }

  private void awaitFinal(CheckId id, long deadline) throws Unavailable, InterruptedException {
    Optional<CheckEntry> check = catalog.checks().read(id);
    for (long left; isOpen(check) && (left = deadline - clock.nanoTime()) > 0; ) {
      try {
        Duration slice = Duration.ofNanos(Math.min(left, ASK_OWNER_EVERY.toNanos()));
        check = catalog.checks().awaitChange(check.get(), slice);
      } catch (Unavailable election) {
        if (deadline - clock.nanoTime() <= 0 || Thread.currentThread().isInterrupted()) {
          throw election;
        }
      }
      if (isOpen(check)) {
        // A closed port, or silence, starts the takeover.
        peers.find(check.get().record().claim().owner()).ifPresent(peers::knock);
      }
    }
  }

  private static boolean isOpen(Optional<CheckEntry> check) {
    return check.isPresent() && !check.get().record().finished();
  }

  private Report report(RunEntry run, CheckEntry check) throws IOException {
    Optional<Report> stored = publisher.stored(run, check);
    if (check.record().isFinal()) {
      return stored.orElseThrow();
    }
    if (stored.isEmpty() && StatusLetters.anyFinal(check.record().statuses())) {
      throw new Unavailable("every copy of the report was lost; it is being computed again");
    }
    JobProgress progress =
        check.record().finished() ? QUEUED : progress(check.id(), check.record().claim());
    List<Question> asked = questions.of(check).questions();
    var verdicts = new ArrayList<Verdict>();
    for (int i = 0; i < asked.size(); i++) {
      boolean waits = progress.question() >= 0 && progress.question() != i;
      verdicts.add(
          switch (StatusLetters.status(check.record().statuses(), i)) {
            case RUNNING -> Verdict.running(asked.get(i), waits ? "queued" : progress.text());
            case CANCELLED -> Verdict.of(asked.get(i), new Outcome.Cancelled(), List.of());
            case FAILED ->
                stored.isPresent()
                    ? stored.get().verdicts().get(i)
                    : Verdict.of(asked.get(i), ERROR_LOST, List.of());
            default -> stored.orElseThrow().verdicts().get(i);
          });
    }
    RunRecord r = run.record();
    List<String> warnings = stored.map(Report::warnings).orElse(List.of());
    return new Report(
        run.name(),
        stored.map(Report::engine).orElse(Report.ENGINE),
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
    return executor.progress(id).orElse(QUEUED);
  }
}
