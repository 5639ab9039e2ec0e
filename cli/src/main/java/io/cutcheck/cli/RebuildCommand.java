package io.cutcheck.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.previous.store.CatalogBackup;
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
        "Restore what the catalog lacks from the stored files: runs, batches, suites and final"
            + " verdicts. Start all nodes first. It only repeats acknowledged calls, and is safe to"
            + " repeat. Exits with 4 if something could not be restored. It refuses a bucket that"
            + " another cluster is using.")
final class RebuildCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ServerOptions servers;

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "Also restore from this file of `cutcheck cluster backup`.")
  private Optional<Path> backup = Optional.empty();

  // Gains an open cluster after a loss for good (not measured). Off because it gives up runs that
  // may still come back, and batches are then shown without them. Turn it on only once those disks
  // are known to be gone. See journal/catalog-recovery.md.
  @Option(
      names = "--force",
      description =
          "Open the cluster even if something can't be read, nodes that may have the only copies"
              + " are gone for good, or the bucket lacks the cluster's mark. What is missing is"
              + " then 404.")
  private boolean force;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ClusterClient cluster = servers.connect(servers.urls(), Duration.ofMinutes(1))) {
      if (backup.isPresent()) {
        CatalogBackup.open(backup.get());
      }
      JsonNode report = cluster.rebuild(backup, force);
      spec.commandLine()
          .getOut()
          .printf(
              "%d runs added (%d of them from their logs alone), %d completed%n",
              report.path("runs").asInt(),
              report.path("undescribed").asInt(),
              report.path("completed").asInt());
      report
          .path("problems")
          .forEach(problem -> spec.commandLine().getErr().println("cutcheck: " + problem.asText()));
      return (report.path("problems").isEmpty() ? ExitCode.OK : ExitCode.FAILED).number();
    } catch (ClusterException e) {
      if (e.status() == 409) {
        throw new UsageError("cutcheck: " + e.getMessage()); // Exit 4 would ask for another try.
      }
      throw e;
    } catch (CatalogBackup.Damaged e) {
      throw new UsageError(backup.orElseThrow() + ": " + e.getMessage());
    }
  }
}
