package io.cutcheck.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cluster.archive.DamagedData;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "rebuild",
    description =
        "Replay the archive of a catalog that has stopped, with every call that it acknowledged."
            + " Start all nodes first. A cluster that serves is left as it is, but for --force"
            + " after it has refused a receipt. Exits with 2, and"
            + " changes nothing, if calls may be missing or another cluster is using the bucket.")
final class RebuildCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ServerOptions servers;

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "A file of `cutcheck cluster backup`, to start from if the nodes have less.")
  private Optional<Path> backup = Optional.empty();

  // Gains an open cluster after a loss for good (not measured). Off because it gives up calls that
  // may still come back. Turn it on only once those disks are known to be gone. See
  // journal/calls-on-the-log.md.
  @Option(
      names = "--force",
      description =
          "Go on from the longest history that is left, though it may lack acknowledged calls. No"
              + " batch passes until it is accepted, and named tokens and hooks are removed.")
  private boolean force;

  @Option(
      names = "--accept",
      paramLabel = "PREFIX",
      description =
          "After --force or --backup: take the batches whose names begin so to be whole, and let"
              + " them pass again. '' means all, and lets runs expire again.")
  private Optional<String> accepted = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (accepted.isPresent() && (force || backup.isPresent())) {
      throw new UsageError("cutcheck: rebuild first, and --accept batches once you have seen them");
    }
    try (ClusterClient cluster = servers.connect(servers.urls(), Duration.ofMinutes(1))) {
      if (backup.isPresent()) {
        BackupCommand.verify(backup.get());
      }
      JsonNode report =
          accepted.isPresent()
              ? cluster.acceptBatches(accepted.get())
              : cluster.rebuild(backup, force);
      if (accepted.isEmpty() && !force && backup.isEmpty()) {
        // Exit 0 vouches for every call, and only a cluster that serves can look a receipt up.
        cluster.get("/v1/cluster/position");
      }
      spec.commandLine().getOut().println(report.path("message").asText());
      return ExitCode.OK.number();
    } catch (ClusterException e) {
      if (e.status() == 409 || e.status() == 422) {
        throw new UsageError("cutcheck: " + e.getMessage()); // Exit 4 would ask for another try.
      }
      throw e;
    } catch (DamagedData e) {
      throw new UsageError(backup.orElseThrow() + ": " + e.getMessage());
    }
  }
}
