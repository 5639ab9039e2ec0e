package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Question;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.StoredDoubts;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.run.LogAudit;
import io.cutcheck.verify.run.MisreadLogs;
import io.cutcheck.verify.run.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks a whole report against the raw logs.
 *
 * @param logs a folder of logs, or a tar of one
 * @param ignored the files that were declared to be no part of the run
 * @param suite the suite that the report must answer, if it is known
 * @param skew the bound that the user has chosen in place of the run's own, if any
 * @param budget the steps that one verdict may take
 * @param engine decides a run's questions, for a {@link SecondOpinion}
 */
public record ReportVerifier(
    Path logs,
    IgnoredFiles ignored,
    Optional<Suite> suite,
    Optional<ClockSkew> skew,
    long budget,
    Optional<Function<Trace, Engine>> engine) {
  /** The subject of a finding that is about no single verdict. */
  public static final String REPORT = "(report)";

  /** Whoever made the report may have raised the limits on a run's size. */
  private static final Limits HIGHEST_LIMITS =
      new Limits(1 << 30, Character.MAX_VALUE, 1 << 30, Long.MAX_VALUE, 32L << 30);

  /** How the reader names the limits that a run can be held against. */
  private static final Pattern LIMIT =
      Pattern.compile("the limit on (processes|a run's events) is (\\d{1,18})$");

  /** Whatever decides questions. Nothing is confirmed on its word. */
  public interface Engine {
    /** With the largest budget that the report is known or taken to have had. */
    Verdict decide(Question question, boolean withProofs);

    /** With the question's own budget, or else with 0, since {@code check} had at least that. */
    Verdict decideWithLeastBudget(Question question);
  }

  /** The checker alone. */
  public ReportVerifier(Path logs, Optional<Suite> suite, long budget) {
    this(logs, IgnoredFiles.NONE, suite, Optional.empty(), budget, Optional.empty());
  }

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
      RunSource source = RunSource.of(logs).ignoring(ignored);
      boolean mayBeStored =
          result instanceof Report it
              && !(it.engine().equals(Report.ENGINE) && it.warnings().isEmpty());
      Trace trace = Traces.read(mayBeStored ? source.asAccepted() : source, HIGHEST_LIMITS);
      if (mayBeStored) {
        tellOfUnreadLogs(source, findings);
      }
      boolean hadColumnLogs = !(result instanceof Report it && it.engine().matches("[0-3]\\..*"));
      LogAudit.confirm(trace, logs, hadColumnLogs);
      switch (result) {
        case Report report -> verify(report, trace, findings);
        case Rejection rejection -> findings.accept(REPORT, ofSoundLogs(rejection, trace));
      }
    } catch (MisreadLogs misread) {
      findings.accept(REPORT, Finding.refused(misread.getMessage()));
    } catch (RejectedRun bad) {
      findings.accept(
          REPORT,
          result instanceof Rejection rejection
              ? ofBrokenLogs(rejection, bad)
              : Finding.refused("it has verdicts, but the logs are no run: " + bad.getMessage()));
    }
  }

  /** An older version took such a run, and a cluster goes on checking it. */
  private static void tellOfUnreadLogs(RunSource run, BiConsumer<String, Finding> findings)
      throws IOException {
    try {
      Traces.besideLogs(run, HIGHEST_LIMITS);
    } catch (RejectedRun partial) {
      findings.accept(
          REPORT,
          Finding.unconfirmed("it may be about a part of the run: " + partial.getMessage()));
    }
  }

  /** Only a rejection for size can have been true, under lower limits. */
  private static Finding ofSoundLogs(Rejection rejection, Trace trace) {
    return rejection.problems().stream().allMatch(it -> mayBeTooLarge(it, trace))
        ? Finding.unconfirmed("with no limits on their size, the logs are a run")
        : Finding.refused("it rejects the logs, but they are a run");
  }

  private static boolean mayBeTooLarge(Problem problem, Trace trace) {
    Matcher limit = LIMIT.matcher(problem.message());
    return problem.code() == Problem.Code.TOO_LARGE
        && (!limit.find()
            || Long.parseLong(limit.group(2))
                < (limit.group(1).equals("processes")
                    ? trace.processNames().size()
                    : trace.events().count()));
  }

  /** A file's name depends on the packing, and a lower limit may have ended the reading sooner. */
  private static Finding ofBrokenLogs(Rejection rejection, RejectedRun bad) {
    boolean hasTrueProblem =
        rejection.problems().stream()
            .anyMatch(
                listed ->
                    listed.code() == Problem.Code.TOO_LARGE
                        || bad.problems().stream()
                            .anyMatch(
                                it -> it.code() == listed.code() && it.line() == listed.line()));
    return hasTrueProblem
        ? Finding.inPart(
            "the logs are no run (%s); the problems listed are taken on trust"
                .formatted(bad.getMessage()))
        : Finding.refused("the logs are no run, but for another reason: " + bad.getMessage());
  }

  private void verify(Report report, Trace trace, BiConsumer<String, Finding> findings) {
    boolean isOfThisEngine = report.engine().equals(Report.ENGINE);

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
    Optional<Engine> decider = engine.map(it -> it.apply(trace));
    var validator = new QueryValidator(trace, verifier, suite, decider, isOfThisEngine);
    if (report.isFinal() && report.warnings().isEmpty() && !trace.sealed()) {
      findings.accept(REPORT, validator.lacking("the warning that the run is not sealed"));
    }
    if (report.isFinal() && !report.warnings().containsAll(StoredDoubts.of(trace))) {
      findings.accept(REPORT, validator.lacking("a doubt that is stored with the run"));
    }
    Function<Verdict, Finding> checker =
        it ->
            QueryValidator.askedIn(suite, it)
                .map(asked -> verifier.verify(it, report.proofs(), asked.unset()))
                .orElseGet(() -> verifier.verify(it, report.proofs()));
    Optional<SecondOpinion> second = decider.map(it -> new SecondOpinion(it, checker));
    Set<String> answered = new HashSet<>();
    for (Verdict verdict : report.verdicts()) {
      Optional<Finding> objection =
          answered.add(verdict.name())
              ? validator.objection(verdict)
              : Optional.of(Finding.refused("the report has two verdicts of this name"));
      Finding finding =
          objection.filter(Finding::isRefused).orElseGet(() -> checker.apply(verdict));
      if (isOfThisEngine && report.proofs() && !finding.isRefused() && lacksReplay(verdict)) {
        finding = Finding.refused("its witness's schedule is missing");
      }
      if (finding.isOpen()
          && second.isPresent()
          && (verdict.status().isDecided() || PeakCheck.hasBounds(verdict))) {
        finding = second.get().of(validator.questionOf(verdict), verdict, finding);
      }
      if (!finding.isRefused() && !verdict.status().isFinal()) {
        finding = Finding.unanswered("it is " + verdict.status().word() + ", which is not final");
      } else if (!finding.isRefused()
          && second.isPresent()
          && verdict.status() == Status.INCOMPLETE) {
        finding = second.get().ofIncomplete(validator, verdict, isOfThisEngine).orElse(finding);
      }
      if (finding.isRefused() && restsOnUnknownType(verdict, objection, run)) {
        var strings = UnsetKeys.asStrings(Queries.parse(verdict.expanded()).predicate(), run);
        String note =
            "a name that the run lacks is used as a key, and only its type says which key that"
                + " is (give --suite)";
        finding =
            verifier.verify(verdict, report.proofs(), strings).level() == Finding.Level.IN_FULL
                ? Finding.unconfirmed(note)
                : Finding.unsupported(note);
      }
      if (objection.isPresent() && objection.get().level().compareTo(finding.level()) > 0) {
        finding = objection.get();
      }
      findings.accept(
          verdict.name(),
          suite.isPresent() || finding.isRefused()
              ? finding
              : new Assumptions(trace, skew, validator, decider).added(verdict, finding));
    }
    for (Question question : suite.map(Suite::questions).orElse(List.of())) {
      if (!answered.contains(question.name())) {
        findings.accept(question.name(), Finding.refused("the report has no verdict on it"));
      }
    }
    if (answered.isEmpty()) {
      findings.accept(REPORT, Finding.unconfirmed("it has no verdicts"));
    }
  }

  private static boolean lacksReplay(Verdict verdict) {
    return verdict.outcome().anyWitness().filter(it -> it.schedule().isEmpty()).isPresent()
        && !List.of(Modality.DEFINITELY, Modality.FINALLY)
            .contains(Queries.parse(verdict.expanded()).modality());
  }

  /** Before 4.0 a verdict did not say what its suite declares unset. */
  private static boolean restsOnUnknownType(Verdict verdict, Optional<Finding> objection, Run run) {
    return objection.filter(it -> !it.isRefused()).isPresent()
        && UnsetKeys.matterTo(Queries.parse(verdict.expanded()).predicate(), run);
  }
}
