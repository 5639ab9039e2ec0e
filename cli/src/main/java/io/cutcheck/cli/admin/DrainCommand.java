package io.cutcheck.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "drain",
    description =
        "Move all runs off these nodes, and return when they may be destroyed together. The drain"
            + " goes on if this command is stopped; run it without nodes to wait again.")
final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Map<String, String> WAITS =
      new TreeMap<>(
          Map.of(
              "away", " are down, and still needed",
              "restoring", " have yet to bring back the runs that a rebuild has forgotten",
              "unconfirmed", " have yet to confirm that no copy on their disks is needed"));

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "NODE",
      split = ",",
      description = "A node's id, as /v1/cluster lists it.")
  private List<String> nodes = List.of();

  @Mixin private ServerOptions servers;

  @Option(names = "--cancel", description = "Let these nodes, or else all, take runs again.")
  private boolean cancel;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterClient cluster = servers.connect(servers.urls(), Duration.ofMinutes(1))) {
      if (cancel) {
        cluster.cancelDrain(nodes);
        return ExitCode.OK.number();
      }
      if (!nodes.isEmpty()) {
        cluster.drain(nodes);
      }
      return await(cluster).number();
    } catch (ClusterException e) {
      throw UsageError.unlessRefused(e);
    }
  }

  private ExitCode await(ClusterClient cluster) throws IOException, InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    for (String shown = ""; ; Thread.sleep(POLL)) {
      JsonNode status = cluster.get("/v1/cluster/drain");
      List<String> draining = status.path("nodes").propertyStream().map(Map.Entry::getKey).toList();
      if (draining.isEmpty() || !draining.containsAll(nodes)) {
        err.println("cutcheck: the drain was cancelled, or never began");
        return ExitCode.FAILED;
      }
      if (status.path("may_go").asBoolean()) {
        spec.commandLine().getOut().println("these may go: " + String.join(" ", draining));
        return ExitCode.OK;
      }
      if (!status.path("keepers").isEmpty()) {
        throw new UsageError(
            "cutcheck: no run needs these nodes any more, but %s may not go, since ZooKeeper may still count on them. Hand each missing or draining server over with --replace-keeper on another node, and repeat this"
                .formatted(listed(status, "keepers")));
      }
      if (!status.path("foreign").isEmpty()) {
        throw new UsageError(
            "cutcheck: %s may not go, since they have another cluster's runs, which no drain moves. Correct their --keepers or --zookeeper, or stop them, and repeat this"
                .formatted(listed(status, "foreign")));
      }
      int copies = status.path("nodes").valueStream().mapToInt(JsonNode::asInt).sum();
      if (copies == 0 && !status.path("oversized").isEmpty()) {
        throw new UsageError(
            "cutcheck: %s may not go, since they keep runs that a rebuild has forgotten and that no node can take back. Their logs name those. Start a node with higher limits, and repeat this. To give those runs up, stop these nodes and drain them again"
                .formatted(listed(status, "oversized")));
      }
      var waits = new StringBuilder(copies + " copies are left to move");
      WAITS.forEach(
          (field, why) -> {
            if (!status.path(field).isEmpty()) {
              waits.append("; ").append(listed(status, field)).append(why);
            }
          });
      if (!shown.contentEquals(waits)) {
        shown = waits.toString();
        err.println("cutcheck: " + shown);
      }
    }
  }

  private static List<String> listed(JsonNode status, String field) {
    return status.path(field).valueStream().map(JsonNode::asText).toList();
  }
}
