package io.cutcheck.cli.admin;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.DurationConverter;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description =
        "Found a new cluster, once its nodes are started. Waits for a majority of the keepers, and"
            + " exits with 0 when the cluster serves. One that exists is left as it is. Exits with"
            + " 2 if a node has another cluster's data. Never run it after disks were lost.")
final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ServerOptions servers;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      defaultValue = "120s",
      converter = DurationConverter.class,
      description = "How long to wait for the nodes (default: ${DEFAULT-VALUE}).")
  private Duration patience;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterClient cluster = servers.connect(servers.urls(), patience)) {
      spec.commandLine().getOut().println(cluster.init().path("message").asText());
      return ExitCode.OK.number();
    } catch (ClusterException e) {
      if (e.status() == 409) {
        throw new UsageError("cutcheck: " + e.getMessage()); // Exit 4 would ask for another try.
      }
      // If its nodes have not brought that catalog up by now, it takes an operator. Between their
      // tries they only say that they are choosing a leader.
      if (e.failureWith(Unavailable.CANNOT_START).orElse(null) instanceof String why) {
        throw new UsageError("cutcheck: " + why);
      }
      throw e;
    }
  }
}
