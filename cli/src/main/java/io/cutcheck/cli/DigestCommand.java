package io.cutcheck.cli;

import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import java.io.IOException;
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
    name = "digest",
    description = "Print what failed in a cluster's batch, and why, as Markdown.",
    customSynopsis = "cutcheck digest BATCH --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck digest 2027-01-04 --server http://a:7700 > morning.md")
final class DigestCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "BATCH", description = "The batch's name.")
  private String batch;

  @Mixin private ServerOptions servers;

  @Option(
      names = "--suite",
      paramLabel = "NAME",
      description = "A stored suite (default: each that the batch was checked against).")
  private String suite;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterClient cluster = servers.connect(servers.urls(), PATIENCE)) {
      var suites = suite == null ? cluster.suitesOf(batch) : List.of(suite);
      if (suites.isEmpty()) {
        throw new UsageError("cutcheck: no run of " + batch + " is checked; name a --suite");
      }
      for (String name : suites) {
        spec.commandLine().getOut().println(cluster.digest(batch, name));
      }
      return ExitCode.OK.number();
    } catch (ClusterException e) {
      if (e.isRefusal()) {
        throw new UsageError("cutcheck: " + e.getMessage());
      }
      throw e;
    }
  }
}
