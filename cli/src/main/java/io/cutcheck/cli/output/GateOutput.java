package io.cutcheck.cli.output;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Rejection;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.view.digest.RunFingerprints;
import io.cutcheck.view.digest.VerdictSummary;
import io.cutcheck.view.issues.Fingerprint;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * A gate's results for people: what did not pass, a line for each issue that is excused, and the
 * totals. Only the gate knows what is excused, so a few examples of each problem wait for it.
 */
final class GateOutput implements ResultPrinter.Sink {
  private static final int EXAMPLES_OF_A_FAILURE = 3;
  private static final int MOST_NAMES = 20;
  private static final int MOST_KEPT = 8192;
  private static final int MOST_PRINTED = 25;

  /** The runs that have one problem. */
  private static final class Problem {
    private final ExitCode code;
    private final List<String> examples = new ArrayList<>();
    private final List<String> others = new ArrayList<>();
    private int runs;
    private int verdicts;

    Problem(ExitCode code) {
      this.code = code;
    }
  }

  private final PrintWriter out;
  private final TerminalColors colors;
  private final TerminalOutput totals;

  /** A failure goes by its {@link Fingerprint}. */
  private final Map<Object, Problem> problems = new LinkedHashMap<>();

  private int notKept;
  private boolean isPrinted;

  GateOutput(PrintWriter out, TerminalColors colors) {
    this.out = out;
    this.colors = colors;
    totals = new TerminalOutput(new PrintWriter(Writer.nullWriter()), colors);
  }

  @Override
  public void add(RunResult result, Optional<RunSource> logs, RunOrigin origin) {
    totals.add(result, Optional.empty(), RunOrigin.NONE);
    switch (result) {
      case Rejection rejection ->
          note(rejection.run() + " is rejected", ExitCode.INVALID, rejection, logs, origin);
      case Report report -> add(report, logs, origin);
    }
  }

  /** A failure is shown with those that follow from it. */
  private void add(Report report, Optional<RunSource> logs, RunOrigin origin) {
    if (!report.warnings().isEmpty()) {
      note(report.warnings(), ExitCode.OK, report.withVerdicts(List.of()), logs, origin);
    }
    Map<String, List<Fingerprint>> prints = RunFingerprints.allOf(report);
    var byProblem = new LinkedHashMap<Object, List<Verdict>>();
    for (Verdict verdict : report.verdicts()) {
      if (ExitCode.of(verdict, true) != ExitCode.OK) {
        List<?> keys =
            verdict.isUnexpected()
                ? prints.get(verdict.name())
                : List.of(
                    List.of(verdict.name(), verdict.status(), VerdictSummary.of(verdict).key()));
        keys.forEach(key -> byProblem.computeIfAbsent(key, _ -> new ArrayList<>()).add(verdict));
      }
    }
    byProblem.forEach(
        (key, its) ->
            note(key, ExitCode.of(its.getFirst(), false), report.withVerdicts(its), logs, origin));
  }

  private void note(
      Object key, ExitCode code, RunResult shown, Optional<RunSource> logs, RunOrigin origin) {
    if (problems.size() == MOST_KEPT && !problems.containsKey(key)) {
      notKept++;
      return;
    }
    Problem problem = problems.computeIfAbsent(key, _ -> new Problem(code));
    problem.verdicts += shown instanceof Report report ? report.verdicts().size() : 0;
    if (++problem.runs <= (code == ExitCode.UNEXPECTED ? EXAMPLES_OF_A_FAILURE : 1)) {
      var text = new StringWriter();
      new TerminalOutput(new PrintWriter(text), colors).add(shown, logs, origin);
      problem.examples.add(text.toString());
    } else if (problem.others.size() < MOST_NAMES) {
      problem.others.add(shown.run());
    }
  }

  @Override
  public void addFailure(String run, Throwable failure) {
    totals.addFailure(run, failure);
  }

  @Override
  public void addGate(GateAnswer gate) {
    print(gate::excuse);
  }

  /** A gate that was never reached has excused nothing. */
  @Override
  public void end(ExitCode code) {
    if (!isPrinted) {
      print(_ -> Optional.empty());
    }
  }

  private void print(Function<Fingerprint, Optional<String>> excuses) {
    isPrinted = true;
    var excused = new LinkedHashMap<String, Integer>();
    var left = new ArrayList<Problem>();
    problems.forEach(
        (key, problem) ->
            (key instanceof Fingerprint print ? excuses.apply(print) : Optional.<String>empty())
                .ifPresentOrElse(
                    why -> excused.merge(why, problem.verdicts, Integer::sum),
                    () -> left.add(problem)));
    left.sort(Comparator.comparing((Problem it) -> it.code).reversed());
    left.stream().limit(MOST_PRINTED).forEach(this::print);
    int unlisted = notKept + left.stream().skip(MOST_PRINTED).mapToInt(it -> it.runs).sum();
    if (unlisted > 0) {
      out.printf(
          "%s not shown; cutcheck digest lists all%n%n",
          TextFormat.count(unlisted, "more problem"));
    }
    excused.entrySet().stream()
        .limit(MOST_PRINTED)
        .map(it -> TextFormat.count(it.getValue(), "failure") + " excused by " + it.getKey())
        .forEach(line -> out.println(TextFormat.printable(line)));
    int all = excused.values().stream().mapToInt(Integer::intValue).sum();
    String note = all == 0 ? "" : " (" + TextFormat.count(all, "failure") + " excused)";
    out.println(colors.strong(totals.summary() + note));
  }

  private void print(Problem problem) {
    problem.examples.forEach(out::print);
    int more = problem.runs - problem.examples.size();
    if (more > 0) {
      out.printf(
          "  the same in %s: %s%s%n%n",
          TextFormat.count(more, "more run"),
          TextFormat.printable(String.join(", ", problem.others)),
          more > problem.others.size() ? ", ..." : "");
    }
  }
}
