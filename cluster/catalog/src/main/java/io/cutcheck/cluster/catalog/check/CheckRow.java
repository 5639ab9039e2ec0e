package io.cutcheck.cluster.catalog.check;

import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.file.FileSlice;

/**
 * One run against one version of a suite, or one ad-hoc query.
 *
 * @param question for an ad-hoc query, a suite of that one query; otherwise null
 * @param claim null if no job is left to do
 * @param report has the verdicts that are final so far. Null if there are none, or if every copy
 *     was lost
 * @param cancellation whether it was last stopped, or asked for by anybody
 */
public record CheckRow(
    CheckId id,
    String question,
    JobClaim claim,
    FileSlice report,
    Findings findings,
    Setting<Boolean> cancellation,
    CheckRequesters wishes) {

  public Results results() {
    return findings.results();
  }

  public String statuses() {
    return results().statuses();
  }

  public boolean hasJob() {
    return claim != null;
  }

  /** Final verdicts whose report was lost must be computed again, cancelled or not. */
  public boolean needsJob() {
    return results().any(Results.RUNNING) || report == null && results().anyFinal();
  }

  /** Whether no verdict will ever change. */
  public boolean isFinal() {
    return !hasJob() && results().allFinal();
  }

  public CheckRow with(JobClaim changed) {
    return new CheckRow(id, question, changed, report, findings, cancellation, wishes);
  }

  public CheckRow with(Results changed) {
    return with(report, findings.with(changed));
  }

  public CheckRow with(FileSlice stored, Findings found) {
    return new CheckRow(id, question, claim, stored, found, cancellation, wishes);
  }

  public CheckRow withoutReport() {
    return with(null, findings);
  }

  public CheckRow cancelled(Setting<Boolean> setting) {
    CheckRow stopped = with(results().cancelled()).with(setting);
    return stopped.needsJob() ? stopped : stopped.with((JobClaim) null);
  }

  public CheckRow with(Setting<Boolean> changed) {
    return new CheckRow(id, question, claim, report, findings, changed, wishes);
  }

  public CheckRow with(CheckRequesters changed) {
    return new CheckRow(id, question, claim, report, findings, cancellation, changed);
  }
}
