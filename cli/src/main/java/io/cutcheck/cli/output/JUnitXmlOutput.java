package io.cutcheck.cli.output;

import static io.cutcheck.cli.output.JUnitCases.ALL_RUNS;

import io.cutcheck.check.Certification;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RunSource;
import io.cutcheck.view.digest.RunFingerprints;
import io.cutcheck.view.issues.Fingerprint;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Results for CI servers: a test suite for each run, a test case for each query. Whatever would not
 * exit 0 is a failure or an error. Skipped are only a failure that the gate excuses and, without a
 * gate, the runs that a short batch lacks or that were not waited for.
 */
public final class JUnitXmlOutput implements ResultPrinter.Sink {
  private static final String UNREACHED = "never held, expected sometimes";

  private final Path path;
  private final Writer file;
  private final boolean strict;
  private boolean isAmongOthers;
  private final JUnitCases cases;
  private List<Coverage.Count> coverage = List.of();
  private GateAnswer gate;
  private int unawaited;
  private Optional<String> shortfall = Optional.empty();

  /**
   * For so many verdicts in all. It opens the file at once, so that a bad path fails first. What
   * that says stays until the end, in case the command is killed.
   */
  public JUnitXmlOutput(Path path, boolean strict, long verdicts) throws IOException {
    this.path = path;
    this.file = Files.newBufferedWriter(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    this.strict = strict;
    this.cases = new JUnitCases(verdicts);
  }

  /** No run then fails for a string that it alone lacks. One that all lack fails the whole. */
  JUnitXmlOutput ofSeveralRuns() {
    isAmongOthers = true;
    return this;
  }

  /** Leaves a file that says that no run was checked. */
  static void writeUnchecked(Path path) throws IOException {
    String text = "cutcheck stopped before it had written its results";
    try (Writer file = Files.newBufferedWriter(path)) {
      JUnitXmlWriter.write(List.of(ofAll("cutcheck", ExitCode.FAILED, "not checked", text)), file);
    }
  }

  private static JUnitCase ofAll(String name, ExitCode code, String message, String text) {
    return JUnitCase.of(ALL_RUNS, name, code, message, List.of(text));
  }

  @Override
  public void add(RunResult result, Optional<RunSource> logs, RunOrigin origin) {
    switch (result) {
      case Rejection rejection -> {
        List<String> problems = rejection.problems().stream().map(Problem::toString).toList();
        cases.add(
            JUnitCase.of(result.run(), "logs", ExitCode.INVALID, "rejected", problems)
                .from(origin));
      }
      case Report report -> {
        if (!report.warnings().isEmpty()) {
          ExitCode code = strict ? ExitCode.INVALID : ExitCode.OK;
          cases.add(
              JUnitCase.of(result.run(), "logs", code, "warnings", report.warnings()).from(origin));
        }
        Map<String, List<Fingerprint>> prints = RunFingerprints.allOf(report);
        for (Verdict verdict : report.verdicts()) {
          cases.add(
              caseOf(result.run(), verdict, prints.getOrDefault(verdict.name(), List.of()))
                  .from(origin));
        }
      }
    }
  }

  @Override
  public void addStored(RunResult result) {
    unawaited++;
  }

  @Override
  public void addFailure(String run, Throwable failure) {
    cases.add(
        JUnitCase.of(run, "logs", ExitCode.FAILED, "not checked", List.of(failure.toString())));
  }

  @Override
  public void addCoverage(List<Coverage.Count> counts) {
    coverage = counts;
  }

  @Override
  public void addGate(GateAnswer answer) {
    gate = answer.isGated() ? answer : null;
    shortfall = answer.shortfall();
  }

  /** It has no fingerprint unless the verdict has failed. */
  private JUnitCase caseOf(String run, Verdict verdict, List<Fingerprint> prints) {
    List<String> text = new ArrayList<>(VerdictText.of(verdict, LogExcerpts.NONE));
    verdict.warnings().forEach(warning -> text.add("warning: " + warning));
    if (verdict.status() == Status.MEASURED) {
      text.addFirst(VerdictText.status(verdict));
    }
    if (verdict.status().isDecided() && Certification.isPartial(verdict)) {
      text.add(Certification.in(verdict).orElseThrow());
    }
    boolean doubtsCount = strict && !(isAmongOthers && ExitCode.onlyLacksStrings(verdict));
    return new JUnitCase(
        run,
        verdict.name(),
        verdict.stats().getOrDefault("millis", 0L),
        ExitCode.of(verdict, doubtsCount),
        VerdictText.status(verdict) + ", expected " + verdict.expect().word(),
        text,
        prints,
        doubtsCount && ExitCode.isDoubted(verdict) ? ExitCode.INVALID : ExitCode.OK,
        null);
  }

  @Override
  public void end(ExitCode code) throws IOException {
    var all = new ArrayList<>(cases.all(print -> gate != null && gate.excuse(print).isPresent()));
    for (Coverage.Count count : coverage) {
      // The gate knows the whole batch, whose other runs may have reached it.
      boolean missed =
          gate == null ? count.isMissed() : gate.unreached().contains(count.question());
      all.removeIf(it -> it.run().equals(ALL_RUNS) && it.name().equals(count.question()));
      all.add(
          ofAll(
              count.question(),
              missed ? ExitCode.UNEXPECTED : ExitCode.OK,
              UNREACHED,
              count.inWords()));
    }
    if (gate != null) {
      all.replaceAll(this::judged);
    }
    shortfall.map(this::missingRuns).ifPresent(all::add);
    if (unawaited > 0) {
      String why = "without --wait, there is no verdict on " + TextFormat.count(unawaited, "run");
      all.add(ofAll("verdicts", ExitCode.OK, "not waited for", why).excusedBy(why));
    }
    // What other commands have sent to the batch counts too.
    if (code != ExitCode.OK && all.stream().allMatch(it -> it.code().compareTo(code) < 0)) {
      all.add(ofAll("cutcheck", code, "exit code " + code.number(), reason()));
    }
    try (file) {
      if (Files.isRegularFile(path)) {
        Files.writeString(path, "");
      }
      JUnitXmlWriter.write(all, file);
    }
  }

  /** Only a gate fails for them: each of a night's shards but the last finds its batch short. */
  private JUnitCase missingRuns(String why) {
    return gate == null
        ? ofAll("batch", ExitCode.OK, "short", why).excusedBy(why)
        : ofAll("batch", ExitCode.INCOMPLETE, "short", why);
  }

  private JUnitCase judged(JUnitCase one) {
    List<String> excuses = one.prints().stream().flatMap(it -> gate.excuse(it).stream()).toList();
    return excuses.isEmpty() || excuses.size() < one.prints().size()
        ? one
        : one.excusedBy(excuses.getFirst());
  }

  private String reason() {
    return gate == null || gate.code() == ExitCode.OK
        ? "the reason is on standard error"
        : gate.markdown();
  }
}
