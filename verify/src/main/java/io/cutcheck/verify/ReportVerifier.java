package io.cutcheck.verify;

import io.cutcheck.query.Queries;
import io.cutcheck.query.Question;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Suite;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.run.LogAudit;
import io.cutcheck.verify.run.MisreadLogs;
import io.cutcheck.verify.run.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Checks a whole report against the raw logs.
 *
 * @param logs a folder of logs, or a tar of one
 * @param suite the suite that the report must answer, if it is known
 * @param budget the steps that one verdict may take
 */
public record ReportVerifier(Path logs, Optional<Suite> suite, long budget) {
  /** The subject of a finding that is about no single verdict. */
  public static final String REPORT = "(report)";

  /** Whoever made the report may have raised the limits on a run's size. */
  private static final Limits HIGHEST_LIMITS =
      new Limits(1 << 30, Character.MAX_VALUE, 1 << 30, Long.MAX_VALUE, 32L << 30);

  /**
   * Passes on each finding, with its verdict's name, as soon as it is made. There is always one.
   */
  public void verify(byte[] json, BiConsumer<String, Finding> findings) throws IOException {
    RunResult result;
    try {
      result = RunResult.parse(json);
    } catch (IOException e) {
      findings.accept(
          REPORT, Finding.refused("not a report: " + e.getMessage().replace('\n', ' ')));
      return;
    }
    try {
      Trace trace = Traces.read(RunSource.of(logs), HIGHEST_LIMITS);
      LogAudit.confirm(trace, logs);
      switch (result) {
        case Report report -> verify(report, trace, findings);
        case Rejection rejection -> findings.accept(REPORT, ofSoundLogs(rejection));
      }
    } catch (MisreadLogs misread) {
      findings.accept(REPORT, Finding.refused(misread.getMessage()));
    } catch (RejectedRun bad) {
      String why = bad.getMessage();
      findings.accept(
          REPORT,
          result instanceof Rejection
              ? Finding.inPart(
                  "the logs are no run (" + why + "); the problems listed are taken on trust")
              : Finding.refused("it has verdicts, but the logs are no run: " + why));
    }
  }

  /** Only a rejection for size can have been true, under lower limits. */
  private static Finding ofSoundLogs(Rejection rejection) {
    return rejection.problems().stream().allMatch(it -> it.code() == Problem.Code.TOO_LARGE)
        ? Finding.unconfirmed("with no limits on their size, the logs are a run")
        : Finding.refused("it rejects the logs, but they are a run");
  }

  private void verify(Report report, Trace trace, BiConsumer<String, Finding> findings) {
    var validator = new QueryValidator(trace, suite);
    Run run = Run.audited(trace);
    if (report.processes() != run.processes() || report.events() != run.events()) {
      findings.accept(
          REPORT,
          Finding.refused(
              "it is about %d processes and %d events, but the logs have %d and %d"
                  .formatted(report.processes(), report.events(), run.processes(), run.events())));
      return;
    }
    if (report.sealed() != trace.sealed()) {
      findings.accept(
          REPORT, Finding.refused("\"sealed\" is " + trace.sealed() + " of these logs"));
    }
    Verifier verifier = new Verifier(run, Math.max(Verifier.STEPS, budget));
    for (Verdict verdict : report.verdicts()) {
      Optional<Finding> objection = validator.objection(verdict);
      Finding finding =
          objection
              .filter(Finding::isRefused)
              .orElseGet(() -> verifier.verify(verdict, report.proofs(), unsetOf(verdict)));
      if (finding.isRefused() && restsOnUnknownType(verdict, objection, run)) {
        finding =
            Finding.unconfirmed(
                "a name that the run lacks is used as a key, and only its type says which key that"
                    + " is (give --suite)");
      }
      if (suite.isEmpty() && !finding.isRefused() && !verdict.query().equals(verdict.expanded())) {
        String note = " (as expanded; give --suite to check its parameters and definitions)";
        finding = new Finding(finding.level(), finding.note() + note);
      }
      findings.accept(
          verdict.name(),
          finding.level() == Finding.Level.IN_FULL ? objection.orElse(finding) : finding);
    }
    List<String> answered = report.verdicts().stream().map(Verdict::name).toList();
    for (Question question : suite.map(Suite::questions).orElse(List.of())) {
      if (!answered.contains(question.name())) {
        findings.accept(question.name(), Finding.refused("the report has no verdict on it"));
      }
    }
    if (answered.isEmpty()) {
      findings.accept(REPORT, Finding.unconfirmed("it has no verdicts"));
    }
  }

  /** An objection that is no refusal says that the run lacks a name, and no suite was given. */
  private static boolean restsOnUnknownType(Verdict verdict, Optional<Finding> objection, Run run) {
    return objection.filter(it -> !it.isRefused()).isPresent()
        && UnsetKeys.matterTo(Queries.parse(verdict.expanded()).predicate(), run);
  }

  private Map<String, UnsetType> unsetOf(Verdict verdict) {
    return QueryValidator.askedIn(suite, verdict).map(Question::unset).orElse(Map.of());
  }
}
