package io.cutcheck.cli;

import io.cutcheck.cluster.client.ClusterClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "digest",
    description = "Print what failed in a cluster's batch, and why, as Markdown.",
    customSynopsis = "cutcheck digest BATCH --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck digest 2027-01-04 --server http://a:7700 > morning.md")
final class DigestCommand extends ClientCommand {

  @Parameters(paramLabel = "BATCH", description = "The batch's name.")
  private String batch;

  @Option(
      names = "--suite",
      paramLabel = "NAME",
      description = "A stored suite (default: each that the batch was checked against).")
  private String suite;

  @Mixin private NewFailureOptions newFailures;

  @Override
  void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    newFailures.requireOtherThan(batch);
    var suites = suite == null ? cluster.suitesOf(batch) : List.of(suite);
    if (suites.isEmpty()) {
      throw new UsageError("cutcheck: no run of " + batch + " is checked; name a --suite");
    }
    for (String name : suites) {
      if (newFailures.failOnNew()) {
        var exit = new ExitTally();
        newFailures.judge(cluster, batch, name, false, exit, err());
        exitWith(exit.code());
      }
      out.println(cluster.digest(batch, name, newFailures.since()));
    }
  }
}
