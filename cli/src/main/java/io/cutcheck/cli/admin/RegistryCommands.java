package io.cutcheck.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.TeamClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and removes what a cluster keeps by name and limits by prefixes: tokens and hooks. */
final class RegistryCommands {
  /** Reads all of one kind. */
  interface Entries {
    JsonNode of(TeamClient team) throws IOException, InterruptedException;
  }

  abstract static class ListEntries extends ClientCommand {
    private final Entries entries;

    @Option(names = "--json", description = "Print one JSON object a line.")
    private boolean json;

    ListEntries(Entries entries) {
      this.entries = entries;
    }

    /** What follows its name. The globs are its prefixes. */
    abstract String describe(JsonNode entry, String globs);

    @Override
    public final void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      for (JsonNode entry : entries.of(new TeamClient(cluster))) {
        String globs =
            entry
                .path("prefixes")
                .valueStream()
                .map(JsonNode::asText)
                .collect(Collectors.joining("* ", "", "*"));
        out.println(
            json
                ? entry
                : "%-24s %s".formatted(entry.get("name").asText(), describe(entry, globs)));
      }
    }
  }

  abstract static class RemoveEntry extends ClientCommand {
    private final String kind;
    private final String done;
    private final Entries entries;

    @Parameters(paramLabel = "NAME", description = "Its name.")
    private String name;

    RemoveEntry(String kind, String done, Entries entries) {
      this.kind = kind;
      this.done = done;
      this.entries = entries;
    }

    abstract void remove(TeamClient team, String entry) throws IOException, InterruptedException;

    @Override
    public final void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      var team = new TeamClient(cluster);
      JsonNode before = entries.of(team);
      remove(team, name);
      // A misspelt name must not seem to have been removed.
      if (!before.findValuesAsText("name").contains(name)) {
        throw new UsageError(
            "cutcheck: there is no %s %s; \"cutcheck %1$s list\" shows them".formatted(kind, name));
      }
      out.println(name + ": " + done);
    }
  }

  private RegistryCommands() {}
}
