package io.cutcheck.cli.gate;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cli.output.ExitTally;
import io.cutcheck.cli.output.GateAnswer;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.GateClient;
import io.cutcheck.cluster.client.GateClient.Reference;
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
public final class DigestCommand extends ClientCommand {

  @Parameters(paramLabel = "BATCH", description = "The batch's name.")
  private String batch;

  @Option(
      names = "--suite",
      paramLabel = "NAME",
      description = "A stored suite (default: each that the batch was checked against).")
  private String suite;

  @Option(
      names = "--owner",
      paramLabel = "NAME",
      description = "List only this owner's issues and questions. The gate still judges all.")
  private String owner;

  @Mixin private GateOptions options;

  // As in ResultOptions: off because a warning can be a false alarm. Turn it on where this command
  // is the gate of a night's shards. See journal/trying-the-gate.md.
  @Option(
      names = "--strict",
      description = "With --fail-on-new: exit 2 on any warning, or verdict confirmed only in part.")
  private boolean strict;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    options.check(batch);
    if (strict && !options.failOnNew()) {
      throw new UsageError("cutcheck: --strict needs --fail-on-new");
    }
    var client = new GateClient(cluster, batch, owner);
    JsonNode about = client.describe();
    List<String> suites =
        suite == null
            ? about
                .path("suites")
                .valueStream()
                .filter(it -> about.path("exploratory").valueStream().noneMatch(it::equals))
                .map(JsonNode::asText)
                .toList()
            : List.of(suite);
    if (suites.isEmpty()) {
      refuseUnchecked(about);
      return;
    }
    if (options.failOnNew()) {
      gate(client, suites, out);
    } else {
      Reference reference = options.referenceToRead(about.has("line") || about.has("base"));
      for (String name : suites) {
        var answer = new GateAnswer(client.read(name, reference));
        out.println(answer.markdown());
        exitWith(answer.isWhole() ? ExitCode.OK : ExitCode.INCOMPLETE);
      }
    }
  }

  /** A harness that died before its first upload leaves a batch that is short, and no more. */
  private void refuseUnchecked(JsonNode about) {
    if (!about.has("short") || !about.path("rejected").isEmpty()) {
      throw new UsageError("cutcheck: no run of " + batch + " is checked; name a --suite");
    }
    err().println("cutcheck: " + batch + " is short: " + about.at("/short/message").asText());
    exitWith(ExitCode.INCOMPLETE);
  }

  private void gate(GateClient client, List<String> suites, PrintWriter out)
      throws IOException, InterruptedException {
    var gate = new BatchGate(client, err());
    ExitCode all = ExitCode.OK;
    for (String name : suites) {
      var exit = new ExitTally();
      out.println(gate.judge(name, options.reference(), null, strict, exit).markdown());
      gate.explain();
      all = all.and(exit.code());
    }
    gate.record(all, out);
    exitWith(all);
  }
}
