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

/** Keepers' files rot, tear and vanish, and their disks stop taking writes. */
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

    void doTo(Path keeper) throws IOException {
      List<Path> logs = files(keeper, "log");
      List<Path> snapshots = files(keeper, "snapshot");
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
          Files.writeString(keeper.resolve("version-2/currentEpoch"), "99");
          Files.writeString(keeper.resolve("version-2/acceptedEpoch"), "99");
          Path seal = keeper.resolve("seal");
          Files.writeString(seal, Files.readString(seal).replace("Epoch\":", "Epoch\":9"));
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

  private static List<Path> files(Path keeper, String kind) throws IOException {
    try (Stream<Path> files = Files.list(keeper.resolve("version-2"))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(kind + "."))
          .sorted(Comparator.comparing(f -> Util.getZxidFromName(f.getFileName().toString(), kind)))
          .toList();
    }
  }

  /** Keeper 2 wins ties, and keeper 0 lags, so the harmed disk decides unless it is found out. */
  @Test
  void aHarmedDiskNeverDecidesAndIsMadeWholeAgain() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      for (Harm harm : Harm.values()) {
        keepers.kill(0);
        keepers.write(450, 1, 2);
        keepers.kill(1, 2);
        harm.doTo(keepers.get(2).data().resolve("keeper"));
        keepers.start(0, 1, 2);
        for (int index = 0; index < 3; index++) {
          assertThat(keepers.awaitMissingAt(index)).as("%s, at %d", harm, index).isEmpty();
        }
      }
    }
  }

  @Test
  void theOnlyCopyIsNeverThrownAway() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 1)) {
      keepers.start(0);
      keepers.write(450, 0);
      keepers.kill(0);
      Path sound = keepers.get(0).copyDisk();
      Harm.HOLE_IN_THE_LOGS.doTo(keepers.get(0).data().resolve("keeper"));
      keepers.start(0);
      keepers.awaitPhase(0, Phase.DAMAGED);
      assertThat(keepers.missingAt(0)).isEmpty();
      keepers.kill(0);
      keepers.get(0).restoreDisk(sound);
      keepers.start(0);
      keepers.assertNothingLost(0);
    }
  }

  /** With a file where its folder was, the leader can create nothing, even as root. */
  @Test
  void aLeaderWhoseDiskFailsStandsAsideAndReturnsWhenItWorks() throws Exception {
    try (TestEnsemble keepers = TestEnsemble.of(folder, 3)) {
      keepers.start(0, 1, 2);
      keepers.assertNothingLost(0, 1, 2);
      int leader = keepers.leader();
      Path data = keepers.get(leader).data();
      Path away = Files.move(data, folder.resolve("away"));
      Files.createFile(data);
      keepers.write(300, (leader + 1) % 3, (leader + 2) % 3);
      Eventually.holds(
          "it to stop", () -> keepers.get(leader).log().contains("the keeper stopped"));
      assertThat(keepers.missingAt(leader)).isEmpty();
      Files.delete(data);
      Files.createSymbolicLink(data, away);
      keepers.assertNothingLost(0, 1, 2);
    }
  }
}
