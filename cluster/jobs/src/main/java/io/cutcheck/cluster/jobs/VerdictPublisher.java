package io.cutcheck.cluster.jobs;

import io.cutcheck.check.Certification;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.JobClaim;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores verdicts and records them in the catalog, which makes them final. Nobody sees one before
 * that, and nothing replaces it after: a second result is only compared with it.
 */
public final class VerdictPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(VerdictPublisher.class);

  private final Catalog catalog;
  private final RunStore store;
  private final MeterRegistry metrics;

  public VerdictPublisher(Catalog catalog, RunStore store, MeterRegistry metrics) {
    this.catalog = catalog;
    this.store = store;
    this.metrics = metrics;
    metrics.counter("cutcheck.alarms");
  }

  /** The verdicts so far. One that failed, and has been asked for again, is {@code running}. */
  public Optional<Report> stored(RunEntry run, CheckEntry check) throws IOException {
    Blob file = check.record().file();
    if (file == null) {
      return Optional.empty();
    }
    String letters = check.record().statuses();
    return Optional.of(
        keepingFailures(
            Report.parse(store.bytes(run, file)),
            at ->
                StatusLetters.status(letters, at) == Status.FAILED
                    || StatusLetters.status(letters, at).isFinal()));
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

  /** Adds the report's final verdicts to the check, if the run is still the one with this trace. */
  void publish(CheckId id, Blob trace, Report result) throws IOException, InterruptedException {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(id.run());
      CheckEntry check = catalog.checks().read(id).orElse(null);
      if (check == null || !run.exists() || !run.record().trace().equals(trace)) {
        return;
      }
      Optional<Report> stored = stored(run, check);
      // Only a job that has failed before can end as failed. Any other was asked for afresh, and
      // this result comes late, from an attempt before that.
      JobClaim job = check.record().claim();
      Report news = keepingFailures(result, _ -> job != null && job.failure() != null);
      var recorded = new RecordedVerdicts(check.record());
      Report report =
          stored.isEmpty()
              ? restored(id, recorded, news).orElse(null)
              : merge(id, recorded, stored.get(), news);
      if (report == null) {
        return;
      }
      String before = check.record().statuses();
      String statuses = StatusLetters.of(report, before);
      boolean nothingNew =
          stored.isPresent()
              ? statuses.equals(before)
              : !StatusLetters.anyFinal(statuses) && !StatusLetters.anyFailed(statuses);
      if (nothingNew || check.record().finished()) {
        return;
      }
      Blob file = store.save(run, report.toBytes());
      CrashPoint.VERDICT_REPLICATED.reach();
      JobClaim claim =
          StatusLetters.anyRunning(statuses)
              ? RetryPolicy.afterProgress(check.record().claim())
              : null;
      boolean warned = !report.warnings().isEmpty();
      List<Integer> partial =
          IntStream.range(0, statuses.length())
              .filter(at -> Certification.isPartial(report.verdicts().get(at)))
              .boxed()
              .toList();
      var record =
          new CheckRecord(
                  check.record().question(),
                  claim,
                  file,
                  statuses,
                  warned,
                  partial,
                  recorded.peaksWith(report))
              .decidedBy(recorded.areOwn() ? Report.ENGINE : null);
      if (catalog.change(run).update(check, record).commit()) {
        CrashPoint.VERDICT_RECORDED.reach();
        logFinal(id, trace, report, file);
        count(before, report);
        return;
      }
    }
    throw Catalog.contended(id);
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
    metrics.counter("cutcheck.alarms").increment();
    catalog.checks().raiseAlarm(id, message);
  }

  private static void logFinal(CheckId id, Blob trace, Report report, Blob file) {
    if (ProtocolLog.address() == null) {
      return;
    }
    if (id.isSuite() && report.isFinal()) {
      ProtocolLog.needed(id.run(), file);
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
      if (status != Status.RUNNING && status != StatusLetters.status(before, i)) {
        metrics.counter("cutcheck.verdicts", "status", status.word()).increment();
      }
    }
  }
}
