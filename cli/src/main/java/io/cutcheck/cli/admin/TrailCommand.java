package io.cutcheck.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.TeamClient;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "trail",
    description = "Show who deleted, muted, merged, pinned or edited what.",
    customSynopsis = "cutcheck trail --server URL[,URL...] [OPTIONS]",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  cutcheck trail --prefix pay- --server http://a:7700")
public final class TrailCommand extends ClientCommand {
  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only what was done to names that begin so.")
  private String prefix;

  @Option(names = "--json", description = "Print one JSON object a line.")
  private boolean json;

  @Override
  public void run(ClusterClient cluster, PrintWriter out) throws IOException, InterruptedException {
    new TeamClient(cluster).readTrail(prefix, deed -> out.println(json ? deed : describe(deed)));
  }

  private static String describe(JsonNode deed) {
    String actor = deed.get("actor").asText();
    return "%s  %-16s %s %s"
        .formatted(
            deed.get("time").asText(),
            actor.isEmpty() ? "(no token)" : actor,
            deed.get("action").asText(),
            deed.get("subject").asText());
  }
}
