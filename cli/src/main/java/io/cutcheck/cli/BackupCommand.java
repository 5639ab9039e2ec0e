package io.cutcheck.cli;

import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.keeper.BackupFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
      description = "Replaced only by a whole backup.")
  private Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".cutcheck-backup", null);
    try (ClusterClient cluster = servers.connect(servers.urls(), Duration.ofMinutes(1))) {
      cluster.backUp(draft);
      long runs = runsIn(draft);
      try (var channel = FileChannel.open(draft)) {
        channel.force(true);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      spec.commandLine().getOut().println(file + ": the records of " + runs + " runs");
      return ExitCode.OK.number();
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Reads a backup through, and fails unless it is whole. */
  static long runsIn(Path backup) throws IOException, InterruptedException {
    if (BackupFile.isOfOlderVersion(backup)) {
      throw new UsageError(
          "cutcheck: "
              + backup
              + " is a backup of a version before 3.0; restore it with that version, and then"
              + " upgrade");
    }
    try (InputStream in = new BufferedInputStream(Files.newInputStream(backup))) {
      return BackupFile.verify(in);
    }
  }
}
