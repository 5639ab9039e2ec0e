package io.cutcheck.cluster.zookeeper;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The two disks that have the last writes fail together for a while, and the third lags. */
@Execution(ExecutionMode.CONCURRENT)
class UnreadableDiskTest {
  /** Not even root can read its first byte. */
  private static final Path FAILS_EVERY_READ = Path.of("/proc/self/mem");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private static void leaveServerZeroBehind(TestEnsemble servers) throws Exception {
    servers.start(0, 1, 2);
    servers.assertNothingLost(0, 1, 2);
    servers.kill(0);
    servers.write(20, 1, 2);
    servers.kill(1, 2);
  }

  private static Path file(TestEnsemble servers, int index, String name) {
    return servers.get(index).data().resolve("keeper").resolve(name);
  }

  /** ZooKeeper throws the error of a log, and swallows that of a snapshot. */
  @Test
  void aFileThatCannotBeReadIsNotDamaged() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      leaveServerZeroBehind(servers);
      List<Path> files = new ArrayList<>(DamagedDiskTest.files(file(servers, 1, ""), "log"));
      files.addAll(DamagedDiskTest.files(file(servers, 2, ""), "snapshot"));
      for (Path file : files) {
        Files.move(file, folder.resolve(file.getFileName()));
        Files.createSymbolicLink(file, FAILS_EVERY_READ);
      }
      servers.start(0, 1, 2);
      for (int k = 1; k <= 2; k++) {
        servers.awaitInLog(k, "waits");
        assertThat(servers.get(k).log()).doesNotContain("damaged");
      }
      for (Path file : files) {
        Files.move(folder.resolve(file.getFileName()), file, ATOMIC_MOVE);
      }
      servers.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aDamagedMajorityWaitsAndIsReadAgain() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      leaveServerZeroBehind(servers);
      for (int k = 1; k <= 2; k++) {
        Files.move(file(servers, k, "seal"), folder.resolve("seal" + k));
        Files.writeString(file(servers, k, "seal"), "garbage");
      }
      servers.start(0, 1, 2);
      servers.awaitPhase(0, Phase.WAITING);
      for (int k = 0; k <= 2; k++) {
        servers.awaitInLog(k, "too many disks are damaged");
      }
      assertThat(servers.missingAt(0)).isEmpty();
      for (int k = 1; k <= 2; k++) {
        Files.move(folder.resolve("seal" + k), file(servers, k, "seal"), ATOMIC_MOVE);
      }
      servers.assertNothingLost(0, 1, 2);
    }
  }
}
