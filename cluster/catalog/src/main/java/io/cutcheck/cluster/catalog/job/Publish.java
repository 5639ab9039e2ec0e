package io.cutcheck.cluster.catalog.job;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.CostTable;
import io.cutcheck.cluster.catalog.check.Alarms;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.List;
import java.util.Objects;

/**
 * Records reports, which makes their verdicts final. Nothing replaces a final verdict.
 *
 * @param file that which has the reports
 */
public record Publish(StoredFile file, List<Item> reports)
    implements Command<List<Publish.Outcome>> {
  /**
   * @param basedOn the check's report with which the node has merged its verdicts, or null
   * @param millis what each verdict took; empty if that is not known
   * @param validation that of the run, unless it is known to be recorded; else null
   * @param inputs what the verdicts were computed from. A node of 4.0 does not say
   */
  public record Item(
      CheckId check,
      FileSlice basedOn,
      FileSlice report,
      Findings findings,
      List<Long> millis,
      Validation validation,
      JobInputs inputs) {
    public Item(
        CheckId check, FileSlice basedOn, FileSlice report, Findings findings, List<Long> millis) {
      this(check, basedOn, report, findings, millis, null, null);
    }
  }

  /** What became of a report. */
  public enum Outcome {
    RECORDED,
    /** The check has another report by now. The node reads it, and merges again. */
    STALE,
    /** The run has gone or is not validated, or the check has no job left, or other inputs. */
    NOT_NEEDED,
    /** It would change a final status. That stands, and the alarm is raised. */
    CONTRADICTS
  }

  @Override
  public List<Outcome> apply(Transaction tx) {
    return FileTable.offering(tx, file, () -> reports.stream().map(it -> take(tx, it)).toList());
  }

  private static Outcome take(Transaction tx, Item item) {
    Outcome outcome = record(tx, item);
    if (outcome != Outcome.RECORDED) {
      FileTable.noteSparse(tx, item.report.file());
    }
    return outcome;
  }

  private static Outcome record(Transaction tx, Item item) {
    if (item.validation != null) {
      new Validate(item.validation).apply(tx);
    }
    CheckRow old = CheckTable.get(tx, item.check).orElse(null);
    if (old != null && item.report.equals(old.report())) {
      return Outcome.RECORDED;
    }
    if (old == null || !old.hasJob()) {
      return Outcome.NOT_NEEDED;
    }
    RunRow run = RunTable.find(tx, item.check.run(), item.check.runId()).orElseThrow();
    if (!run.isValidated()) {
      return Outcome
          .NOT_NEEDED; // So no batch can pass with it: a pass needs each member's verdicts.
    }
    if (item.check.isSuite()) {
      SuiteTable.completeRow(tx, item.check.name());
    }
    if (item.inputs != null && !item.inputs.equals(JobInputs.of(tx, run, old))) {
      return Outcome.NOT_NEEDED;
    }
    if (!Objects.equals(item.basedOn, old.report())) {
      return Outcome.STALE;
    }
    String statuses = merged(old, item.findings.results().statuses());
    if (statuses == null) {
      String message = "%s: a second result (%s) differs from the verdicts (%s), which stand";
      Alarms.raise(
          tx,
          old.id(),
          message.formatted(old.id(), item.findings.results().statuses(), old.statuses()));
      return Outcome.CONTRADICTS;
    }
    CheckRow check =
        old.with(item.report, item.findings.with(item.findings.results().withStatuses(statuses)));

    CheckTable.put(tx, run, check.with(check.needsJob() ? old.claim().afterProgress() : null));
    addCosts(tx, run, old, statuses, item.millis);
    return Outcome.RECORDED;
  }

  /** A verdict counts once, when it becomes final. */
  private static void addCosts(
      Transaction tx, RunRow run, CheckRow old, String statuses, List<Long> millis) {
    long[] spent = new long[statuses.length()];
    long sum = 0;
    for (int at = 0; at < millis.size(); at++) {
      if (Results.isFinal(statuses.charAt(at)) && !Results.isFinal(old.statuses().charAt(at))) {
        spent[at] = millis.get(at);
        sum += spent[at];
      }
    }
    if (sum > 0) {
      run.batches().forEach(batch -> CostTable.add(tx, batch, old.id(), spent));
    }
  }

  /** Null if a final status is missing from the new ones, or is another there. */
  private static String merged(CheckRow old, String news) {
    if (news.length() != old.statuses().length()) {
      throw new IllegalArgumentException("the report is of another suite than " + old.id());
    }
    var merged = new StringBuilder();
    for (int at = 0; at < news.length(); at++) {
      char was = old.statuses().charAt(at);
      char letter = news.charAt(at);
      if (Results.isFinal(was) && Character.toLowerCase(was) != Character.toLowerCase(letter)) {
        return null;
      }
      // A job that has never failed was asked for afresh, so a failure is an earlier attempt's.
      boolean fails =
          Character.toLowerCase(letter) == Results.FAILED
              && Character.toLowerCase(was) == Results.RUNNING
              && old.claim().failure() != null;
      merged.append(Results.isFinal(letter) || fails ? letter : was);
    }
    return merged.toString();
  }
}
