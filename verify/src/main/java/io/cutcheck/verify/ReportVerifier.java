package io.cutcheck.verify;

import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Verdict;
import io.cutcheck.verify.run.BadLogs;
import io.cutcheck.verify.run.LogFiles;
import io.cutcheck.verify.run.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/** Holds a whole report against the raw logs. */
public final class ReportVerifier {
  /** The subject of a finding that is about no single verdict. */
  public static final String REPORT = "(report)";

  private ReportVerifier() {}

  /**
   * Passes on each finding, with its verdict's name, as soon as it is made.
   *
   * @param moreSteps the work that a verdict may take, if above {@link Verifier#STEPS}; less could
   *     refuse a good proof
   */
  public static void verify(
      Path folderOrTar, byte[] json, long moreSteps, BiConsumer<String, Finding> findings)
      throws IOException {
    RunResult result;
    Run run;
    try {
      result = RunResult.parse(json);
    } catch (IOException e) {
      findings.accept(
          REPORT, Finding.refused("not a report: " + e.getMessage().replace('\n', ' ')));
      return;
    }
    try {
      run = LogFiles.read(folderOrTar);
    } catch (BadLogs bad) {
      findings.accept(
          REPORT,
          result instanceof Rejection
              ? Finding.inPart(
                  "the logs are no run ("
                      + bad.getMessage()
                      + "); the problems listed are taken on trust")
              : Finding.refused("it has verdicts, but the logs are no run: " + bad.getMessage()));
      return;
    }
    if (!(result instanceof Report report)) {
      findings.accept(
          REPORT,
          Finding.unconfirmed("the checker's more lenient reader finds no fault in the logs"));
    } else if (report.processes() != run.processes() || report.events() != run.events()) {
      findings.accept(
          REPORT,
          Finding.refused(
              "it is about %d processes and %d events, but the logs have %d and %d"
                  .formatted(report.processes(), report.events(), run.processes(), run.events())));
    } else {
      Verifier verifier = new Verifier(run, Math.max(Verifier.STEPS, moreSteps));
      for (Verdict verdict : report.verdicts()) {
        findings.accept(verdict.name(), verifier.verify(verdict, report.proofs()));
      }
    }
  }
}
