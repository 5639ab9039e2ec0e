package io.cutcheck.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.TeamClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "hook",
    description = "Have a cluster send signed webhooks about issues and batches.",
    subcommands = {HookCommand.Add.class, HookCommand.Listing.class, HookCommand.Remove.class},
    footerHeading = "%nExample:%n",
    footer = "  cutcheck hook add chat --url \"$CHAT\" --format slack --line main --server URL")
public final class HookCommand {
  @Command(
      name = "add",
      description = "Add a hook, and print the secret that signs its events.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  cutcheck hook add chat --url \"$CHAT\" --format slack --line main --server URL")
  static final class Add extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The hook's name.")
    private String name;

    @Option(
        names = "--url",
        required = true,
        paramLabel = "URL",
        description = "Where the nodes post its events.")
    private URI url;

    @Option(names = "--format", paramLabel = "FORMAT", description = "json, the default, or slack.")
    private String format;

    @Option(
        names = "--events",
        split = ",",
        paramLabel = "TYPE",
        description = "Any of issue.reported, issue.gone and batch.ended. Default: all.")
    private List<String> events;

    @Option(
        names = "--prefix",
        paramLabel = "TEXT",
        description = "Only for batches whose names begin so. Repeat it for more.")
    private List<String> prefixes;

    @Option(
        names = "--line",
        paramLabel = "NAME",
        description = "Only for this line's nights, and so for no pull request.")
    private String line;

    @Override
    public void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      out.println(
          new TeamClient(cluster)
              .addHook(name, new TeamClient.Hook(url, format, events, prefixes, line)));
    }
  }

  @Command(
      name = "list",
      description = "List the hooks, and what waits for each.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  cutcheck hook list --server URL --token-file admin.token")
  static final class Listing extends RegistryCommands.ListEntries {
    Listing() {
      super(TeamClient::hooks);
    }

    @Override
    String describe(JsonNode hook, String globs) {
      return "%-24s %-6s %s  %d waiting%s%s"
          .formatted(
              hook.get("host").asText(),
              hook.get("format").asText(),
              globs,
              hook.get("waiting").asInt(),
              hook.get("dropped").asLong() > 0 ? ", " + hook.get("dropped") + " dropped" : "",
              hook.hasNonNull("failure")
                  ? "; the last try got " + hook.get("failure").asText()
                  : "");
    }
  }

  @Command(
      name = "remove",
      description = "Remove a hook, and the events that wait for it.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  cutcheck hook remove chat --server URL --token-file admin.token")
  static final class Remove extends RegistryCommands.RemoveEntry {
    Remove() {
      super("hook", "removed", TeamClient::hooks);
    }

    @Override
    void remove(TeamClient team, String name) throws IOException, InterruptedException {
      team.removeHook(name);
    }
  }
}
