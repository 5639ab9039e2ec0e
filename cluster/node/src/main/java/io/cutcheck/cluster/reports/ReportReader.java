package io.cutcheck.cluster.reports;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.lookup.CheckByName;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.batch.ResultLetters;
import io.cutcheck.cluster.jobs.JobProgress;
import io.cutcheck.query.Outcome;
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
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Reads a check's report, and can wait until it is finished. It reads only what the catalog has
 * recorded, so every node gives the same answer, and never an older one.
 */
public final class ReportReader {
  private static final int ATTEMPTS = 2;
  private static final int CHARACTERS_A_PLACE = 8 << 10;
  private static final JobProgress QUEUED = new JobProgress(-1, "queued");

  private static final Outcome LOGS_LOST =
      new Outcome.Failed("every copy of the logs is lost; upload them again");
  private static final Outcome ERROR_LOST =
      new Outcome.Failed("the report with the error was lost");

  private record Snapshot(CheckByName.Found found, Report report) {}

  /**
   * A client that has gone is not noticed until its wait is over. Such must not block all calls.
   */
  private final Semaphore waits = new Semaphore(2048);

  private final Catalog catalog;
  private final JobServices jobs;
  private final ProofService proofs;

  public ReportReader(Catalog catalog, JobServices jobs, ProofService proofs) {
    this.catalog = catalog;
    this.jobs = jobs;
    this.proofs = proofs;
  }

  /** The check as it is now. Empty if its run has gone, though the name may have other logs. */
  public Optional<CheckByName.Found> find(CheckId id) throws Unavailable {
    return catalog
        .read(new CheckByName(id.run(), id.name()))
        .filter(found -> found.run().id() == id.runId());
  }

  /**
   * The report as soon as nothing in it is running, or as it stands when the time is up. Empty if
   * the run has gone meanwhile.
   *
   * @param found as it was read during the client's call
   */
  public Optional<Report> await(CheckByName.Found found, Duration wait)
      throws IOException, InterruptedException {
    return read(found, wait).map(Snapshot::report);
  }

  /**
   * Passes on the JSON of these reports, without waiting or asking how far a job has come. One that
   * can't be read just now is left out, as is that of a run which may yet be rejected.
   */
  public void asTheyStand(List<CheckByName.Found> checks, BiConsumer<RunRow, byte[]> reader)
      throws IOException {
    Map<FileSlice, byte[]> finals =
        jobs.verdicts()
            .readTogether(
                checks.stream()
                    .map(CheckByName.Found::check)
                    .filter(check -> check.isFinal() && check.report() != null)
                    .map(CheckRow::report)
                    .toList());
    for (CheckByName.Found found : checks) {
      if (finals.get(found.check().report()) instanceof byte[] stored) {
        reader.accept(found.run(), stored);
      } else if (found.run().isValidated()
          && !found.check().results().anyFinal()
          && found.check().report() == null) {
        reader.accept(found.run(), report(found.run(), found.check(), _ -> QUEUED).toBytes());
      }
    }
  }

  /** As {@link #await}, with proofs, which are computed for as long as the client is there. */
  public Optional<Report> awaitWithProofs(
      CheckByName.Found found, Duration wait, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    Snapshot last = read(found, wait).orElse(null);
    return last == null
        ? Optional.empty()
        : Optional.of(
            proofs.withProofs(last.found().run(), last.found().check(), last.report(), clientGone));
  }

  private Optional<Snapshot> read(CheckByName.Found first, Duration wait)
      throws IOException, InterruptedException {
    Optional<CheckRow> ended = awaitEnd(first.check(), wait);
    // Only the run's row tells of its validation, or whether a failure is due to a loss of its
    // logs.
    Optional<CheckByName.Found> found =
        ended
                .filter(check -> !first.run().isValidated() || check.results().any(Results.FAILED))
                .isPresent()
            ? find(first.check().id())
            : ended.map(check -> new CheckByName.Found(first.run(), check));
    for (int attempt = 1; found.isPresent(); attempt++) {
      try {
        return Optional.of(
            new Snapshot(
                found.get(),
                report(found.get().run(), found.get().check(), jobs.waits()::progress)));
      } catch (Unavailable e) {
        // A newer report may have replaced the file, or the run may have been deleted.
        if (attempt == ATTEMPTS) {
          throw e;
        }
        found = find(first.check().id());
      }
    }
    return Optional.empty();
  }

  private Optional<CheckRow> awaitEnd(CheckRow check, Duration wait)
      throws IOException, InterruptedException {
    if (!check.hasJob() || !wait.isPositive()) {
      return Optional.of(check);
    }
    // A call holds the row while it waits, so one for a long query counts as several.
    int places =
        1 + (check.question() == null ? 0 : check.question().length() / CHARACTERS_A_PLACE);
    if (!waits.tryAcquire(places)) {
      throw new Unavailable("too many calls are waiting on this node");
    }
    try {
      return jobs.waits().awaitEnd(check.id(), wait);
    } finally {
      waits.release(places);
    }
  }

  private Report report(RunRow run, CheckRow check, Function<CheckRow, JobProgress> ofJob)
      throws IOException {
    Optional<Report> stored = jobs.verdicts().stored(check);
    if (stored.isEmpty() && check.results().anyFinal()) {
      throw new Unavailable(
          run.isLost()
              ? "every copy of the report and of the logs was lost; upload those again"
              : "every copy of the report was lost; it is being computed again: "
                  + ofJob.apply(check).text());
    }
    if (check.isFinal()) {
      return stored.orElseThrow();
    }
    JobProgress progress = check.hasJob() ? ofJob.apply(check) : QUEUED;
    List<Question> asked = jobs.suites().of(check).questions();
    var verdicts = new ArrayList<Verdict>();
    for (int i = 0; i < asked.size(); i++) {
      boolean waits = progress.question() >= 0 && progress.question() != i;
      verdicts.add(
          switch (ResultLetters.status(check.statuses(), i)) {
            case RUNNING -> Verdict.running(asked.get(i), waits ? "queued" : progress.text());
            case CANCELLED -> Verdict.of(asked.get(i), new Outcome.Cancelled(), List.of());
            case FAILED -> failure(run, asked.get(i), stored.map(Report::verdicts).orElse(null), i);
            default -> stored.orElseThrow().verdicts().get(i);
          });
    }
    RunFacts r = run.facts();
    List<String> warnings = stored.map(Report::warnings).orElse(List.of());
    return new Report(
        run.name(),
        stored.map(Report::engine).orElse(Report.ENGINE),
        r.processes(),
        r.isValidated() ? r.events() : 0,
        r.sealed(),
        false,
        warnings,
        verdicts,
        Map.of());
  }

  /** Only the tool's own failures are in a report. Those of a loss are just letters. */
  private static Verdict failure(RunRow run, Question question, List<Verdict> stored, int at) {
    return stored != null && stored.get(at).status() == Status.FAILED
        ? stored.get(at)
        : Verdict.of(question, run.isLost() ? LOGS_LOST : ERROR_LOST, List.of());
  }
}
