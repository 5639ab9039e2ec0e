package io.cutcheck.cli.check;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.InputFiles;
import io.cutcheck.cli.options.StepCountConverter;
import io.cutcheck.cli.options.SuiteFile;
import io.cutcheck.cli.options.SuiteOverrideOptions;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Finding.Level;
import io.cutcheck.verify.ReportVerifier;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = "Confirm a report against the raw logs, with the independent checker.",
    footerHeading = "%nExample:%n",
    footer = {
      "  cutcheck check logs/ --suite suite.toml --json --proofs > report.json",
      "  cutcheck verify logs/ report.json",
      "",
      "Exits 1 if a verdict is false, or if its evidence is wrong or missing,",
      "and 3 if a witness is too costly to evaluate, if a verdict can neither be",
      "confirmed nor decided again, if one is not final, or if one is incomplete",
      "though its budget is enough."
    })
public final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "RUN", description = "A folder of logs, or a tar of one.")
  private Path run;

  @Parameters(index = "1", paramLabel = "REPORT", description = "The run's report, as JSON.")
  private Path report;

  @Option(
      names = "--suite",
      paramLabel = "FILE",
      description = "The suite that the report must answer in full, as it words each question.")
  private Path suite;

  @Mixin private SuiteOverrideOptions suiteOptions;

  @Mixin private IgnoreOption ignore;

  // Gains an exit 0 that means that everything was confirmed (not measured). Off because the
  // checker is slower than the engine, and may not finish a true verdict. Turn it on for a report
  // that you don't trust. See journal/proofs.md.
  @Option(names = "--strict", description = "Exit 3 unless every verdict is confirmed in full.")
  private boolean strict;

  @Option(
      names = "--budget",
      paramLabel = "STEPS",
      converter = StepCountConverter.class,
      description =
          "Raise the checker's limit for each verdict, to confirm a long search (default:"
              + " ${DEFAULT-VALUE}).")
  private long budget = Verifier.STEPS;

  @Override
  public Integer call() throws IOException {
    InputFiles.run(run);
    if (!Files.exists(report) || Files.isDirectory(report)) {
      throw new UsageError(report + ": no such report");
    }
    Suite.Overrides overrides = suiteOptions.overrides();
    if (suite == null && !(overrides.parameters().isEmpty() && overrides.only().isEmpty())) {
      throw new UsageError(
          "cutcheck: --param and --only need --suite; without one, each verdict's expanded query is"
              + " used");
    }
    PrintWriter out = spec.commandLine().getOut();
    Map<Level, Integer> counts = new EnumMap<>(Level.class);
    Optional<Suite> asked =
        suite == null ? Optional.empty() : Optional.of(SuiteFile.read(suite, overrides).suite());
    new ReportVerifier(
            run, ignore.files(), asked, overrides.skew(), budget, Optional.of(this::engineFor))
        .verify(
            Files.readAllBytes(report),
            (String name, Finding finding) -> {
              counts.merge(finding.level(), 1, Integer::sum);
              out.println(TextFormat.printable(name + ": " + finding));
            });
    out.println(
        counts.entrySet().stream()
            .map(count -> count.getValue() + " " + count.getKey().words())
            .collect(Collectors.joining(", ")));
    if (counts.containsKey(Level.REFUSED)) {
      return ExitCode.UNEXPECTED.number();
    }
    boolean whole = counts.keySet().stream().allMatch(Level.IN_FULL::equals);
    boolean inDoubt =
        Stream.of(Level.UNDECIDED, Level.UNSUPPORTED, Level.UNANSWERED)
            .anyMatch(counts::containsKey);
    return (strict && !whole || inDoubt ? ExitCode.INCOMPLETE : ExitCode.OK).number();
  }

  private ReportVerifier.Engine engineFor(Trace trace) {
    var checker = new Checker(trace);
    CheckOptions options = CheckOptions.DEFAULT.withCertify(false);
    return new ReportVerifier.Engine() {
      @Override
      public Verdict decide(Question question, boolean withProofs) {
        long steps = Math.max(budget, question.budget().orElse(0));
        boolean isMore = steps > CheckOptions.DEFAULT_BUDGET;
        return checker.decide(
            question.withBudget(isMore ? OptionalLong.of(steps) : OptionalLong.empty()),
            options.withProofs(withProofs));
      }

      @Override
      public Verdict decideWithLeastBudget(Question question) {
        return checker.decide(question, options.withBudget(0));
      }
    };
  }
}
