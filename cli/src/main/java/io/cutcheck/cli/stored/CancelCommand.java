package io.cutcheck.cli.stored;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.view.issues.Issue;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description = "Stop unfinished checks and queries on a cluster. Final verdicts stay.",
    customSynopsis = "cutcheck cancel (RUN... | --batch NAME) --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck cancel --batch 2027-01-04 --suite new --server http://a:7700",
      "  cutcheck cancel seed-17 --server http://a:7700",
      "",
      "Submitting the same suite again resumes its check."
    })
public final class CancelCommand extends ClientCommand {
  private static final String LEFT_ALONE =
      ": left alone a suite that is outside this token's prefixes";

  @Parameters(paramLabel = "RUN", description = "A stored run's name.")
  private List<String> runs = List.of();

  @Option(names = "--batch", paramLabel = "NAME", description = "Every run of this batch.")
  private String batch;

  @Option(
      names = "--suite",
      paramLabel = "NAME",
      description = "A stored suite (default: every suite, and a RUN's ad-hoc queries).")
  private String suite;

  @Option(
      names = "--query",
      paramLabel = "ID",
      description = "One ad-hoc query of a RUN: the last part of its Location.")
  private String query;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    if (runs.isEmpty() == (batch == null) || query != null && (batch != null || suite != null)) {
      throw new UsageError(
          "cutcheck: give runs or a --batch; a --query needs its run, and no --suite");
    }
    if (batch != null) {
      for (String name : suite == null ? cluster.suitesOf(batch) : List.of(suite)) {
        if (suite == null && Issue.HIDDEN.equals(name)) {
          out.println(batch + LEFT_ALONE);
        } else {
          cluster.cancelBatchCheck(batch, name);
          out.println(batch + ": stopped checking against " + name);
        }
      }
    }
    for (String run : runs) {
      cancel(cluster, run, out);
    }
  }

  private void cancel(ClusterClient cluster, String run, PrintWriter out)
      throws IOException, InterruptedException {
    List<String> suites = Stream.ofNullable(suite).toList();
    List<String> queries = Stream.ofNullable(query).toList();
    if (suite == null && query == null) {
      JsonNode about = cluster.describeRun(run);
      suites =
          about
              .path("checks")
              .valueStream()
              .filter(check -> check.has("owner"))
              .map(check -> check.path("suite").asText())
              .toList();
      queries = about.path("running_queries").valueStream().map(JsonNode::asText).toList();
    }
    for (String name : suites) {
      if (suite == null && Issue.HIDDEN.equals(name)) {
        out.println(run + LEFT_ALONE);
      } else {
        cluster.cancelCheck(run, name);
        out.println(run + ": stopped checking against " + name);
      }
    }
    for (String id : queries) {
      cluster.cancelQuery(run, id);
      out.println(run + ": stopped the query " + id);
    }
    if (suites.isEmpty() && queries.isEmpty()) {
      out.println(run + ": nothing is running");
    }
  }
}
