package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Servers' files rot, tear and vanish, and their disks stop taking writes. */
@Execution(ExecutionMode.CONCURRENT)
class DamagedDiskTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private enum Harm {
    BIT_IN_THE_LAST_LOG,
    LAST_LOG_TORN,
    /** The last zxid is right, and ZooKeeper alone would elect this disk. */
    HOLE_IN_THE_LOGS,
    BIT_IN_EVERY_SNAPSHOT,
    EPOCH_RAISED;

    void doTo(Path serverFolder) throws IOException {
      List<Path> logs = files(serverFolder, "log");
      List<Path> snapshots = files(serverFolder, "snapshot");
      switch (this) {
        case BIT_IN_THE_LAST_LOG -> flip(logs.getLast());
        case LAST_LOG_TORN -> tear(logs.getLast());
        case HOLE_IN_THE_LOGS -> {
          for (Path snapshot : snapshots.subList(snapshots.size() - 2, snapshots.size())) {
            tear(snapshot);
          }
          tear(logs.get(logs.size() - 2));
        }
        case BIT_IN_EVERY_SNAPSHOT -> {
          for (Path snapshot : snapshots) {
            flip(snapshot);
          }
        }
        case EPOCH_RAISED -> {
          tear(logs.getLast());
          Files.writeString(serverFolder.resolve("version-2/currentEpoch"), "99");
          Files.writeString(serverFolder.resolve("version-2/acceptedEpoch"), "99");
          Path epochs = serverFolder.resolve("seal");
          Files.writeString(epochs, Files.readString(epochs).replace("Epoch\":", "Epoch\":9"));
        }
      }
    }

    private static void flip(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      bytes[50] ^= 4;
      Files.write(file, bytes);
    }

    private static void tear(Path file) throws IOException {
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 60));
    }
  }

  static List<Path> files(Path serverFolder, String kind) throws IOException {
    try (Stream<Path> files = Files.list(serverFolder.resolve("version-2"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(kind + "."))
          .sorted(Comparator.comparing(f -> Util.getZxidFromName(f.getFileName().toString(), kind)))
          .toList();
    }
  }

  /** Server 2 wins ties, and server 0 lags, so the harmed disk decides unless it is found out. */
  @Test
  void aHarmedDiskNeverDecidesAndIsMadeWholeAgain() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      for (Harm harm : Harm.values()) {
        servers.kill(0);
        servers.write(450, 1, 2);
        servers.kill(1, 2);
        harm.doTo(servers.get(2).data().resolve("keeper"));
        servers.start(0, 1, 2);
        for (int index = 0; index < 3; index++) {
          assertThat(servers.awaitMissingAt(index)).as("%s, at %d", harm, index).isEmpty();
        }
      }
    }
  }

  @Test
  void theOnlyCopyIsNeverThrownAway() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 1)) {
      servers.start(0);
      servers.write(450, 0);
      servers.kill(0);
      Path sound = servers.get(0).copyDisk();
      Harm.HOLE_IN_THE_LOGS.doTo(servers.get(0).data().resolve("keeper"));
      servers.start(0);
      servers.awaitPhase(0, Phase.DAMAGED);
      assertThat(servers.missingAt(0)).isEmpty();
      servers.kill(0);
      servers.get(0).restoreDisk(sound);
      servers.start(0);
      servers.assertNothingLost(0);
    }
  }

  /** With a file where its folder was, the leader can create nothing, even as root. */
  @Test
  void aLeaderWhoseDiskFailsStandsAsideAndReturnsWhenItWorks() throws Exception {
    try (TestEnsemble servers = TestEnsemble.of(folder, 3)) {
      servers.start(0, 1, 2);
      servers.assertNothingLost(0, 1, 2);
      int leader = servers.leader();
      Path data = servers.get(leader).data();
      Path away = Files.move(data, folder.resolve("away"));
      Files.createFile(data);
      servers.write(300, (leader + 1) % 3, (leader + 2) % 3);
      Eventually.holds(
          "it to stop", () -> servers.get(leader).log().contains("the ZooKeeper server stopped"));
      assertThat(servers.missingAt(leader)).isEmpty();
      Files.delete(data);
      Files.createSymbolicLink(data, away);
      servers.assertNothingLost(0, 1, 2);
    }
  }
}
