package io.cutcheck.cli;

import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.previous.store.CatalogBackup;
import java.io.IOException;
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
      int runs = CatalogBackup.open(draft).runs();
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
}
