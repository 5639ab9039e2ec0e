package io.cutcheck.cli.check;

import io.cutcheck.check.Batch;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.diagnosis.Diagnoser;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.BudgetOption;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.SuiteOptions;
import io.cutcheck.cli.output.ResultOptions;
import io.cutcheck.cli.output.ResultPrinter;
import io.cutcheck.cli.output.RunLabels;
import io.cutcheck.cli.output.TagSource;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Suite;
import io.cutcheck.trace.RunSource;
import io.cutcheck.view.SavedPage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = "Answer a suite, or one query, about each run.",
    customSynopsis = "cutcheck check RUN... (--suite FILE | --query TEXT) [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck check logs/ --query 'possibly sum(m.credits for m in inflight) > 100'",
      "  cutcheck check night/*.tar --suite suite.toml --junit results.xml",
      "  cutcheck check logs/ --suite suite.toml --json --proofs > report.json"
    })
public final class CheckCommand implements Callable<Integer> {
  private static final int MOST_THREADS = 1024;

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "RUN",
      description = "A folder of logs, or a tar of one.")
  private List<Path> runs;

  @Mixin private SuiteOptions questions;
  @Mixin private ResultOptions output;

  // Gains a report that `verify` replays without the engine. Off because it is large and slow: 16 s
  // on a full-size run. Turn it on to keep or hand over the evidence. See journal/proofs.md.
  @Option(names = "--proofs", description = "Add each verdict's full evidence to the JSON.")
  private boolean proofs;

  // Gains a lead to each failure's cause (not measured). Off with --json, whose readers mostly want
  // only verdicts, as it is more work for each failure. Turn it on if they show failures to people.
  // No journal entry covers it.
  @Option(
      names = "--diagnose",
      negatable = true,
      description =
          "For each failure, say whether it happened by the timestamps, or where it came nearest"
              + " (default: unless --json).")
  private Boolean diagnose;

  // Gains a way to rule out a `held` that good clocks forbid (not measured). Off because it takes
  // about ten more checks, with no time limit. Turn it on when a `held` may rest on clock skew. See
  // journal/bounded-skew.md.
  @Option(
      names = "--margin",
      description = "For each possibly that held, also find the least clock skew at which it can.")
  private boolean margin;

  @Option(
      names = "--certify",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description =
          "Have the independent checker confirm every verdict (the default). With --no-certify it"
              + " checks only witnesses.")
  private boolean certify;

  @Mixin private BudgetOption budget;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads to use; verdicts are the same for any number (default: all cores).")
  private int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());

  @Mixin private IgnoreOption ignore;

  @Mixin private LimitOptions limits;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (threads < 1 || threads > MOST_THREADS) {
      throw new UsageError("cutcheck: --threads must be from 1 to " + MOST_THREADS);
    }
    Suite suite = questions.suite();
    List<RunSource> sources = runs.stream().map(ignore::run).toList();
    CheckOptions options =
        CheckOptions.DEFAULT
            .withBudget(budget.steps())
            .withProofs(proofs)
            .withCertify(certify)
            .withWorkers(Workers.threads(threads));
    boolean diagnosing = margin || Objects.requireNonNullElse(diagnose, !output.json());
    Batch.FollowUp followUp =
        (trace, checker, report) ->
            diagnosing
                ? new Diagnoser(trace, checker, options).annotate(report, suite, margin)
                : report;
    Batch batch = new Batch(suite, options, limits.limits(), threads, followUp);
    CommandLine line = spec.commandLine();
    ResultPrinter results =
        output.open(
            line.getOut(),
            line.getErr(),
            RunLabels.of(runs),
            suite,
            () -> new SavedPage(suite, limits.limits()),
            ResultOptions.Scope.BY_THEMSELVES);
    results.showTags(TagSource.ofManifests(limits.limits()));
    batch.check(sources, results);
    return results.finish(_ -> Optional.empty());
  }
}
