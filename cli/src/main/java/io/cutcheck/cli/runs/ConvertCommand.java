package io.cutcheck.cli.runs;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.options.IgnoreOption;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.OutputFolder;
import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.transcode.ToJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "convert",
    description = "Rewrite a run's logs as column logs, or as JSON Lines.",
    footer = "%nExample:%n  cutcheck convert logs/ --to jsonl --out readable/")
public final class ConvertCommand implements Callable<Integer> {
  enum Encoding {
    COLUMNS,
    JSONL
  }

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "RUN", description = "A folder of logs, or a tar of one.")
  private Path run;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "columns|jsonl",
      description = "Column logs are compressed if their sources were, and JSON is plain.")
  private Encoding encoding;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new folder, for the logs and the manifest.")
  private Path out;

  @Mixin private IgnoreOption ignore;

  @Mixin private LimitOptions limitOptions;

  @Override
  public Integer call() throws IOException, RejectedRun {
    OutputFolder.requireEmpty(out);
    Limits limits = limitOptions.limits();
    RunSource source = ignore.run(run);
    RunSource converted =
        encoding == Encoding.COLUMNS
            ? Conversions.toColumns(source, limits, Runtime.getRuntime().availableProcessors())
            : ToJson.convert(source, limits);
    for (String warning : Traces.writeLogs(converted, limits, out)) {
      spec.commandLine().getErr().println("cutcheck: warning: " + warning);
    }
    return ExitCode.OK.number();
  }
}
