package io.cutcheck.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ClientCommand;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.TeamClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Create, list and revoke a cluster's named tokens.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.Listing.class,
      TokenCommand.Revoke.class
    },
    footerHeading = "%nExample:%n",
    footer = "  cutcheck token create pay-ci --role write --prefix pay- --server URL")
public final class TokenCommand {
  private static final RegistryCommands.Entries TOKENS = team -> team.tokens().path("tokens");

  @Command(
      name = "create",
      description = "Print a new token. It can't be shown again.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  cutcheck token create pay-ci --role write --prefix pay- --server URL")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "Whose it is, for the audit trail.")
    private String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "read, write, admin or worker.")
    private String role;

    @Option(
        names = "--prefix",
        paramLabel = "TEXT",
        description =
            "Allow only runs, batches and suites whose names begin so. Repeat it for more. Default:"
                + " all names.")
    private List<String> prefixes;

    @Override
    public void run(ClusterClient cluster, PrintWriter out)
        throws IOException, InterruptedException {
      var team = new TeamClient(cluster);
      if (!team.tokens().path("enforced").asBoolean()) {
        throw new UsageError(
            "cutcheck: this cluster asks nobody for a token; start it with credentials first"
                + " (\"cluster up --secure\")");
      }
      out.println(team.createToken(name, role, prefixes));
    }
  }

  @Command(
      name = "list",
      description = "List the tokens, with their roles and prefixes.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  cutcheck token list --server URL --token-file admin.token")
  static final class Listing extends RegistryCommands.ListEntries {
    Listing() {
      super(TOKENS);
    }

    @Override
    String describe(JsonNode token, String globs) {
      return "%-6s %s".formatted(token.get("role").asText(), globs);
    }
  }

  @Command(
      name = "revoke",
      description = "End a token. Once this returns, no node takes it.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  cutcheck token revoke pay-ci --server URL --token-file admin.token")
  static final class Revoke extends RegistryCommands.RemoveEntry {
    Revoke() {
      super("token", "revoked", TOKENS);
    }

    @Override
    void remove(TeamClient team, String name) throws IOException, InterruptedException {
      team.revokeToken(name);
    }
  }
}
