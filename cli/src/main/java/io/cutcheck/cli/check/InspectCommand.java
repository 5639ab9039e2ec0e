package io.cutcheck.cli.check;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.output.JsonLinesOutput;
import io.cutcheck.cli.output.RunOrigin;
import io.cutcheck.query.Json;
import io.cutcheck.query.Rejection;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.view.summary.RunSummary;
import io.cutcheck.view.summary.RunSummaryJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "inspect",
    description = "Show what a run has to ask about: roles, variables, maps, messages and clocks.",
    customSynopsis = "cutcheck inspect RUN [--json] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck inspect logs/")
public final class InspectCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "RUN", description = "A folder of logs, or a tar of one.")
  private Path run;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Mixin private IgnoreOption ignore;

  @Mixin private LimitOptions limits;

  @Override
  public Integer call() throws IOException, RejectedRun {
    RunSource source = ignore.run(run);
    PrintWriter out = spec.commandLine().getOut();
    RunSummary summary;
    try {
      int threads = Runtime.getRuntime().availableProcessors();
      summary = RunSummary.of(Traces.read(source, limits.limits(), threads));
    } catch (RejectedRun rejected) {
      if (json) {
        new JsonLinesOutput(out, spec.commandLine().getErr())
            .add(
                new Rejection(source.name(), rejected.problems()),
                Optional.empty(),
                RunOrigin.NONE);
      }
      throw rejected;
    }
    if (json) {
      try (JsonGenerator generator = Json.FACTORY.createGenerator(out)) {
        new RunSummaryJson(generator).write(source.name(), summary);
      }
      out.println();
    } else {
      new RunSummaryText(out).print(source.name(), summary);
    }
    return ExitCode.OK.number();
  }
}
