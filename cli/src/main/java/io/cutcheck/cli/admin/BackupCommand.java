package io.cutcheck.cli.admin;

import io.cutcheck.cli.ExitCode;
import io.cutcheck.cli.UsageError;
import io.cutcheck.cli.options.ServerOptions;
import io.cutcheck.cluster.archive.DamagedData;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.ClusterException;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.keeper.rebuild.BackupFile;
import io.cutcheck.cluster.keeper.rebuild.BackupSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description =
        "Save the catalog to a file, while the cluster runs. It has runs' records, batches, suites"
            + " and verdicts' statuses, but no logs or reports.")
final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ServerOptions servers;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description =
          "Replaced only by a whole backup, and a backup only by a later one of its catalog.")
  private Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".cutcheck-backup", null);
    try (ClusterClient cluster = servers.connect(servers.urls(), Duration.ofMinutes(1))) {
      cluster.backUp(draft);
      BackupSummary made = verify(draft);
      requireNothingLostBy(made);

      DurableFiles.publish(draft, file);
      spec.commandLine().getOut().println(file + ": the records of " + made.runs() + " runs");
      return ExitCode.OK.number();
    } catch (ClusterException e) {
      if (e.status() == 409) {
        throw new UsageError("cutcheck: " + e.getMessage());
      }
      throw e;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** A scheduled backup may meet the cluster that blank disks have founded after a loss. */
  private void requireNothingLostBy(BackupSummary made) throws IOException, InterruptedException {
    try {
      if (Files.isRegularFile(file) && !made.succeeds(BackupFile.verify(file))) {
        throw new UsageError(
            "cutcheck: %s was left as it is, because it has calls that this cluster's catalog lacks. If the cluster has lost its disks, restore it from that file. Otherwise move the file away, or give another --out"
                .formatted(file));
      }
    } catch (DamagedData noBackup) {
      // Nothing could be restored from it.
    }
  }

  /** Reads a backup through, and fails unless it is whole. */
  static BackupSummary verify(Path backup) throws IOException, InterruptedException {
    if (BackupFile.isOfOlderVersion(backup)) {
      throw new UsageError(
          "cutcheck: "
              + backup
              + " is a backup of a version before 3.0; restore it with that version, and then"
              + " upgrade");
    }
    return BackupFile.verify(backup);
  }
}
