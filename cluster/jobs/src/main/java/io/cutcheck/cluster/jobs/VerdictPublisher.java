package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.JobInputs;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.job.RaiseAlarm;
import io.cutcheck.cluster.catalog.job.Validate;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.batch.ResultLetters;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores verdicts and records them in the catalog, which makes them final. Nobody sees one before
 * that, and nothing replaces it after: a second result is only compared with it.
 */
public final class VerdictPublisher implements JobResults {
  private static final Logger LOG = LoggerFactory.getLogger(VerdictPublisher.class);

  private static final int ATTEMPTS = 8;

  private final Catalog catalog;
  private final RunStore store;
  private final ReportWriter writer;
  private final MeterRegistry metrics;
  private final Counter alarms;

  public VerdictPublisher(
      Catalog catalog, RunStore store, ReportWriter writer, MeterRegistry metrics) {
    this.writer = writer;
    this.catalog = catalog;
    this.store = store;
    this.metrics = metrics;
    alarms =
        Counter.builder("cutcheck.alarms")
            .description("checks that have disagreed, and receipts that the catalog lacks")
            .register(metrics);
  }

  /** It outlasts an election. Another node may reach the replicas that this one does not. */
  @Override
  public Duration patience() {
    return Duration.ofSeconds(30);
  }

  @Override
  public Optional<Report> stored(CheckRow check) throws IOException {
    FileSlice file = check.report();
    if (file == null) {
      return Optional.empty();
    }
    String letters = check.statuses();
    return Optional.of(
        keepingFailures(
            Report.parse(store.bytes(file)),
            at ->
                ResultLetters.status(letters, at) == Status.FAILED
                    || ResultLetters.status(letters, at).isFinal()));
  }

  /** The bytes of those of these reports that can be read now. */
  public Map<FileSlice, byte[]> readTogether(List<FileSlice> reports) throws Unavailable {
    return Pack.read(catalog, store, reports, 1, writer.tasks());
  }

  /** The failed verdicts at any other places become running ones. */
  private static Report keepingFailures(Report report, IntPredicate kept) {
    var verdicts = new ArrayList<Verdict>();
    for (Verdict verdict : report.verdicts()) {
      boolean retried = verdict.status() == Status.FAILED && !kept.test(verdicts.size());
      verdicts.add(retried ? verdict.withOutcome(new Outcome.Running("queued")) : verdict);
    }
    return report.withVerdicts(verdicts);
  }

  @Override
  public void deliver(JobRecord before, Report result, Validation validation)
      throws IOException, InterruptedException {
    if (!publishWhole(before, result, validation)) {
      if (validation != null) {
        catalog.execute(new Validate(validation));
      }
      publish(before.id(), before.inputs(), result);
    }
  }

  /** As {@link #deliver}, for a job that has only just been read. */
  public void deliverTo(JobRecord job, Report result, Validation validation)
      throws IOException, InterruptedException {
    if (validation != null || job.hasSmallLogs()) {
      deliver(job, result, validation);
    } else if (withNews(job.check(), result).orElse(null) instanceof Report news
        && !record(job, news, null)) {
      publish(job.id(), job.inputs(), result);
    }
  }

  /** Adds the report's final verdicts to the check, unless it has gone or has other inputs. */
  void publish(CheckId id, JobInputs inputs, Report result)
      throws IOException, InterruptedException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      JobRecord job =
          JobRecord.recent(catalog, id)
              .filter(it -> it.mayBeOf(inputs))
              .map(it -> it.with(inputs))
              .orElse(null);
      Report report = job == null ? null : withNews(job.check(), result).orElse(null);
      if (report == null || record(job, report, null)) {
        return;
      }
    }
    throw new Unavailable("other nodes keep changing the check " + id);
  }

  /**
   * Saves a read where one attempt has decided all of a small run's check, which then has most
   * likely not changed. False if it has, or in any other case: the result is then yet to be
   * published.
   *
   * @param validation null unless that of the run is yet to be recorded
   */
  boolean publishWhole(JobRecord before, Report result, Validation validation)
      throws IOException, InterruptedException {
    return before.hasSmallLogs()
        && before.check().hasJob()
        && result.isFinal()
        && before.check().report() == null
        && !before.check().results().anyFinal()
        && record(before, result, validation);
  }

  /** The check's next report. Empty if there is nothing to add. */
  private Optional<Report> withNews(CheckRow check, Report result) throws IOException {
    Optional<Report> stored = stored(check);
    // Only a job that has failed before can end as failed. Any other was asked for afresh, and
    // this result comes late, from an attempt before that.
    Report news = keepingFailures(result, _ -> check.hasJob() && check.claim().failure() != null);
    var recorded = new RecordedVerdicts(check.findings());
    Optional<Report> next =
        stored.isEmpty()
            ? restored(check.id(), recorded, news)
            : Optional.of(merge(check.id(), recorded, stored.get(), news));
    return next.filter(
        report -> {
          Results now = check.results().withStatuses(ResultLetters.of(report, check.statuses()));
          return check.hasJob()
              && (stored.isPresent()
                  ? !now.equals(check.results())
                  : now.anyFinal() || now.any(Results.FAILED));
        });
  }

  /** False if the check has changed since it was read. */
  private boolean record(JobRecord job, Report report, Validation validation)
      throws IOException, InterruptedException {
    CheckRow check = job.check();
    Findings findings = new RecordedVerdicts(check.findings()).with(report);
    ReportWriter.Written written = writer.write(job, report, findings, validation);
    Publish.Outcome outcome = written.outcome();
    if (outcome == Publish.Outcome.RECORDED) {
      CrashPoint.VERDICT_RECORDED.reach();
      logFinal(check.id(), job.run().logs().blob(), report, written.file());
      count(check.statuses(), report);
    } else if (outcome == Publish.Outcome.CONTRADICTS) {
      alarms.increment();
    }
    return outcome == Publish.Outcome.RECORDED || outcome == Publish.Outcome.CONTRADICTS;
  }

  /** A report that was lost is replaced only by one that has all its statuses. */
  private Optional<Report> restored(CheckId id, RecordedVerdicts recorded, Report result)
      throws IOException {
    for (int i = 0; i < result.verdicts().size(); i++) {
      if (recorded.areContradictedBy(i, result.verdicts().get(i))) {
        alarm(id, recorded.status(i), result.verdicts().get(i));
        return Optional.empty();
      }
    }
    return recorded.restoredFrom(result);
  }

  private Report merge(CheckId id, RecordedVerdicts recorded, Report stored, Report result)
      throws IOException {
    var verdicts = new ArrayList<Verdict>();
    for (int i = 0; i < stored.verdicts().size(); i++) {
      Verdict first = stored.verdicts().get(i);
      Verdict second = result.verdicts().get(i);
      boolean isOpen = !first.status().isFinal() && !recorded.status(i).isFinal();
      verdicts.add(
          isOpen && (first.status() == Status.RUNNING || second.status().isFinal())
              ? second
              : first);
      if (recorded.areContradictedBy(i, second)
          || recorded.areOwn()
              && first.status().isFinal()
              && second.status().isFinal()
              && !first.outcome().equals(second.outcome())) {
        alarm(id, recorded.status(i), second);
      }
    }
    return stored.withVerdicts(verdicts).withStats(result.stats()).alsoBy(result.engine());
  }

  public void alarm(CheckId id, Status first, Verdict second) throws IOException {
    String message =
        "%s: a second result (%s) differs from the verdict of \"%.80s\" (%s), which stands"
            .formatted(id, second.status().word(), second.name(), first.word());
    LOG.error("ALARM {}; the second is {}", message, second);
    alarms.increment();
    catalog.execute(new RaiseAlarm(id, message));
  }

  private static void logFinal(CheckId id, Blob trace, Report report, StoredFile file) {
    if (ProtocolLog.address() == null) {
      return;
    }
    if (id.isSuite() && report.isFinal()) {
      ProtocolLog.needed(StoredFile.folderOf(file.name()), file.blob());
    }
    for (Verdict verdict : report.verdicts()) {
      if (verdict.status().isFinal()) {
        Report alone =
            report.withVerdicts(List.of(verdict.withStats(Map.of()))).withStats(Map.of());
        String question = "%s/%.12s/%s".formatted(id, trace.hash(), verdict.name());
        String content = Sha256.of(alone.toBytes()).hash();
        ProtocolLog.verdict(question, "%s %.12s".formatted(verdict.status().word(), content));
      }
    }
  }

  private void count(String before, Report report) {
    for (int i = 0; i < report.verdicts().size(); i++) {
      Status status = report.verdicts().get(i).status();
      if (status != Status.RUNNING && status != ResultLetters.status(before, i)) {
        Counter.builder("cutcheck.verdicts")
            .tag("status", status.word())
            .description("verdicts that this node has published, by status")
            .register(metrics)
            .increment();
      }
    }
  }
}
