package io.cutcheck.cli.stored;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cli.options.TagOption;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.QueryString;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = "List a cluster's batches, runs or suites.",
    subcommands = {
      ListCommand.ListBatches.class,
      ListCommand.ListRuns.class,
      ListCommand.ListSuites.class
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutcheck list batches --since 2027-01-01 --server http://a:7700",
      "  cutcheck list runs --tag commit=4f2a9c1 --json --server http://a:7700"
    })
public final class ListCommand {
  /** Prints a line for each thing. Its name comes first, and tabs part the columns. */
  private abstract static class Listing extends ClientCommand {
    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names that start so.")
    String prefix;

    @Option(names = "--json", description = "Print one JSON object a line.")
    boolean json;

    void print(PrintWriter out, JsonNode thing, String... columns) {
      out.println(
          json
              ? thing
              : Stream.of(columns)
                  .map(TextFormat::printable)
                  .collect(Collectors.joining("\t"))
                  .stripTrailing());
    }
  }

  @Command(name = "batches", description = "The newest first, with their time and size.")
  static final class ListBatches extends Listing {
    @Option(names = "--since", paramLabel = "DATE", description = "Begun then or later, in UTC.")
    private String since;

    @Option(names = "--before", paramLabel = "DATE", description = "Begun before then, in UTC.")
    private String before;

    @Override
    public void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      var filter =
          new QueryString().add("prefix", prefix).add("since", since).add("before", before);
      for (JsonNode batch : cluster.get("/v1/batches" + filter).path("batches")) {
        print(
            out,
            batch,
            batch.path("name").asText(),
            batch.path("created").asText(),
            TextFormat.count(batch.path("runs").asInt(), "run"),
            batch.path("rejected").asInt() + " rejected",
            batch.has("short") ? "short of " + batch.at("/short/expected").asInt() : "");
      }
    }
  }

  @Command(name = "runs", description = "By name, with their time, size, pin and tags.")
  static final class ListRuns extends Listing {
    private static final int PAGE = 5000;

    @Option(names = "--batch", paramLabel = "NAME", description = "Only the runs of this batch.")
    private String batch;

    @Mixin private TagOption tags;

    @Option(names = "--pinned", description = "Only pinned runs.")
    private Boolean pinned;

    @Override
    public void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      for (String after = ""; after != null; ) {
        var filter =
            new QueryString()
                .add("batch", batch)
                .add("prefix", prefix)
                .addTags(tags.tags())
                .add("pinned", pinned);
        JsonNode page =
            cluster.get(
                "/v1/runs" + filter.add("details", true).add("after", after).add("limit", PAGE));
        for (JsonNode run : page.path("details")) {
          print(
              out,
              run,
              run.path("run").asText(),
              run.path("uploaded").asText(),
              TextFormat.count(run.path("events").asInt(), "event"),
              run.path("pinned").asBoolean() ? "pinned" : "",
              run.path("tags")
                  .propertyStream()
                  .map(tag -> tag.getKey() + "=" + tag.getValue().asText())
                  .collect(Collectors.joining(" ")));
        }
        after = page.path("runs").path(PAGE - 1).textValue();
      }
    }
  }

  @Command(name = "suites", description = "By name, with the number of their newest version.")
  static final class ListSuites extends Listing {
    @Override
    public void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      ObjectNode answer = cluster.get("/v1/suites" + new QueryString().add("prefix", prefix));
      answer
          .path("versions")
          .forEachEntry(
              (suite, version) ->
                  print(
                      out,
                      answer.objectNode().put("suite", suite).set("version", version),
                      suite,
                      "v" + version));
    }
  }
}
