package io.cutcheck.cli.check;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.options.BudgetOption;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.SuiteFile;
import io.cutcheck.cli.options.SuiteOverrideOptions;
import io.cutcheck.cli.output.TerminalColors;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "test",
    description = "Show that a suite's questions can fail, each on its fails_on runs.",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = {
      "  cutcheck test suites/raft.toml",
      "",
      "Exits 1 unless each question fails on all of its runs, and lists those that have none."
    })
public final class TestCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "SUITE", description = "A TOML file of queries.")
  private Path file;

  @Mixin private SuiteOverrideOptions options;

  @Mixin private BudgetOption budget;

  @Mixin private IgnoreOption ignore;

  @Mixin private LimitOptions limits;

  private final TerminalColors colors = TerminalColors.ofStandardOutput();
  private ExitCode exit = ExitCode.OK;
  private int passed;
  private int missed;

  @Override
  public Integer call() throws IOException {
    Map<Path, List<Question>> byRun = new LinkedHashMap<>();
    List<String> untested = new ArrayList<>();
    for (Question question : SuiteFile.read(file, options.overrides()).suite().questions()) {
      for (Path run : question.notes().failsOn()) {
        byRun.computeIfAbsent(run.normalize(), _ -> new ArrayList<>()).add(question);
      }
      if (question.notes().failsOn().isEmpty()) {
        untested.add(question.name());
      }
    }
    for (Map.Entry<Path, List<Question>> run : byRun.entrySet()) {
      test(run.getKey(), run.getValue());
    }
    PrintWriter out = spec.commandLine().getOut();
    for (String name : untested) {
      out.println(
          colors.doubtful("none") + "  " + TextFormat.printable(name) + "  has no fails_on");
    }
    out.println(
        colors.strong(
            "%d failed as they should, %d did not; %s with no run to fail on"
                .formatted(passed, missed, TextFormat.count(untested.size(), "question"))));
    return exit.number();
  }

  private void test(Path run, List<Question> questions) throws IOException {
    if (!Files.exists(run)) {
      questions.forEach(it -> miss(it.name(), run, "no such folder or tar"));
      return;
    }
    try {
      Checker checker =
          new Checker(Traces.read(RunSource.of(run).ignoring(ignore.files()), limits.limits()));
      CheckOptions how = CheckOptions.DEFAULT.withBudget(budget.steps());
      checker.report("", new Suite(questions), how).verdicts().forEach(it -> judge(it, run));
    } catch (RejectedRun e) {
      questions.forEach(it -> miss(it.name(), run, "its logs are rejected: " + e.getMessage()));
    }
  }

  /** A question that should hold sometimes would fail a batch of runs on which it never does. */
  private void judge(Verdict verdict, Path run) {
    Status status = verdict.status();
    boolean fails =
        verdict.expect() == Expectation.SOMETIMES
            ? status.isDecided() && status != Status.HELD
            : verdict.isUnexpected();
    if (fails) {
      passed++;
      print(colors.good("ok  "), "%s  fails on %s".formatted(verdict.name(), run));
    } else {
      exit = exit.and(ExitCode.of(verdict, false));
      String why =
          switch (verdict.outcome()) {
            case Outcome.Invalid invalid -> ": " + invalid.message();
            case Outcome.Failed failed -> ": " + failed.message();
            default -> "";
          };
      miss(verdict.name(), run, "it is " + status.word() + why);
    }
    verdict.warnings().forEach(warning -> print("    ", "warning: " + warning));
  }

  private void miss(String question, Path run, String why) {
    missed++;
    exit = exit.and(ExitCode.UNEXPECTED);
    print(colors.bad("FAIL"), "%s  does not fail on %s: %s".formatted(question, run, why));
  }

  private void print(String mark, String text) {
    spec.commandLine().getOut().println(mark + "  " + TextFormat.printable(text));
  }
}
