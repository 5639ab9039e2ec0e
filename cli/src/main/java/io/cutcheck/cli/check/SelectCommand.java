package io.cutcheck.cli.check;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.BudgetOption;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cli.options.SuiteFile;
import io.cutcheck.cli.options.SuiteOverrideOptions;
import io.cutcheck.cli.output.RowPrinter;
import io.cutcheck.cli.output.RunLabels;
import io.cutcheck.cli.stored.RemoteSelection;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.query.Lists;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.Question;
import io.cutcheck.query.SelectRequest;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "select",
    description = "Print what a generator yields at the end of each run, as CSV or JSON.",
    customSynopsis = {
      "cutcheck select GENERATOR RUN... [OPTIONS]",
      "       cutcheck select GENERATOR (--batch B | RUN...) --server URL[,URL...]"
    },
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck select '(name(p), k) for p in procs for k in p.txn' logs/",
      "  cutcheck select 'k for k in stuck' --suite suite.toml --batch night --server URL"
    })
public final class SelectCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "GENERATOR",
      description = "As inside an aggregate, of values or of tuples.")
  private String generator;

  @Parameters(
      index = "1..*",
      paramLabel = "RUN",
      description = "A folder of logs or a tar of one; with --server, a run's name.")
  private List<String> runs = List.of();

  @Option(
      names = "--suite",
      paramLabel = "FILE",
      description = "A suite whose definitions, parameters and derived variables it may use.")
  private Path suite;

  @Option(
      names = "--batch",
      paramLabel = "NAME",
      description = "Every run of this batch of the cluster.")
  private String batch;

  @Option(names = "--json", description = "Print one JSON array a line, and not CSV.")
  private boolean json;

  @Option(names = "--header", description = "Begin with a row that names the columns.")
  private boolean header;

  @Mixin private SuiteOverrideOptions overrides;
  @Mixin private BudgetOption budget;
  @Mixin private ServerOptions servers;
  @Mixin private IgnoreOption ignore;
  @Mixin private LimitOptions limits;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (runs.isEmpty() == (batch == null)) {
      throw new UsageError("cutcheck: give either runs or --batch NAME, after the generator");
    }
    Question lender =
        SuiteFile.asking(SelectRequest.PLACEHOLDER, suite, overrides.overrides())
            .questions()
            .getFirst();
    var request =
        new SelectRequest(
            generator, new Suite(List.of(lender.withBudget(budget.steps()))).toToml());
    Question question = parse(request);
    var printer = new RowPrinter(spec.commandLine().getOut(), spec.commandLine().getErr(), json);
    if (header) {
      printer.row("run", List.copyOf(SelectRequest.columnsOf(question)));
    }
    if (batch == null && !spec.commandLine().getParseResult().hasMatchedOption("--server")) {
      selectLocally(question, printer);
    } else {
      try (ClusterClient cluster = servers.connect(servers.urls(), PATIENCE)) {
        var remote = new RemoteSelection(cluster, request, printer);
        remote.of(batch == null ? runs : remote.runsOf(batch));
      }
    }
    return printer.exit().number();
  }

  private static Question parse(SelectRequest request) {
    try {
      return request.question(Suite.MAX_LENGTH);
    } catch (QueryError e) {
      throw new UsageError(
          "select: " + e.getMessage() + "\n" + e.span().underline(request.written()));
    } catch (SuiteError e) {
      throw new UsageError("select: " + e.getMessage());
    }
  }

  private void selectLocally(Question question, RowPrinter printer) throws IOException {
    List<Path> paths = Lists.map(runs, Path::of);
    RunLabels labels = RunLabels.of(paths);
    for (RunSource source : Lists.map(paths, ignore::run)) {
      String run = labels.next(source.name());
      try {
        Trace trace =
            Traces.read(source, limits.limits(), Runtime.getRuntime().availableProcessors());
        new Checker(trace)
            .select(question, CheckOptions.DEFAULT, row -> printer.row(run, row))
            .forEach(warning -> printer.warn(run, warning));
      } catch (RejectedRun rejected) {
        printer.fault(run, rejected.getMessage(), ExitCode.INVALID);
      } catch (QueryError e) {
        printer.fault(
            run,
            e.getMessage() + "\n" + e.span().underline(question.query().written()),
            ExitCode.INVALID);
      } catch (OutOfSteps | TooManyRows _) {
        printer.fault(run, Checker.TOO_MUCH_TO_SELECT, ExitCode.INCOMPLETE);
      }
    }
  }
}
