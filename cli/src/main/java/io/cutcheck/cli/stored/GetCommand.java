package io.cutcheck.cli.stored;

import io.cutcheck.cli.FailureReporter;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cli.options.LimitOptions;
import io.cutcheck.cli.options.OutputFolder;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "Download a run's logs into a folder.",
    customSynopsis = "cutcheck get RUN --server URL[,URL...] --out DIR [OPTIONS]",
    sortOptions = false,
    footer = "%nExample:%n  cutcheck get seed-17 --server http://a:7700 --out seed-17/")
public final class GetCommand extends ClientCommand {
  @Parameters(paramLabel = "RUN", description = "The run's name on the cluster.")
  private String run;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new folder, for the logs and the manifest.")
  private Path folder;

  @Mixin private LimitOptions limits;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    OutputFolder.requireEmpty(folder);
    // Beside the folder there is room for a run, which the system's own may lack.
    Path tar =
        Files.createTempFile(
            Files.createDirectories(folder.toAbsolutePath().normalize().getParent()),
            ".cutcheck-",
            ".tar");
    try {
      cluster.downloadLogs(run, tar);
      RunSource stored = RunSource.of(run, tar).asAccepted();
      RunSource asSubmitted = Conversions.beforeUpload(stored, limits.limits()).orElse(stored);
      for (String warning : Traces.writeLogs(asSubmitted, limits.limits(), folder)) {
        err().println(TextFormat.printable("cutcheck: warning: " + warning));
      }
    } catch (RejectedRun rejected) {
      exitWith(FailureReporter.describe(run, rejected, err()));
    } finally {
      Files.deleteIfExists(tar);
    }
  }
}
