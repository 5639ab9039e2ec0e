package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No kill shows what a loss of power would drop, so this records which files the JVM syncs. */
class SyncTest {
  private static final Ensemble ALONE = Ensemble.foundedBy(List.of(new KeeperAddress("k", 1)));

  @TempDir Path scratch;

  @Test
  void everyFileThatARestartNeedsIsSyncedWithItsFolder() throws Exception {
    Path folder = scratch.resolve("keeper");
    Path files = folder.resolve("version-2");
    assertThat(syncedBy(() -> reopen(folder)))
        .containsSubsequence(files.resolve("snapshot.0"), files)
        .contains(folder, scratch);

    try (Disk disk = Disk.open(folder, ALONE)) {
      ZKDatabase database = disk.database();
      TxnHeader header = new TxnHeader(7, 0, 1, 0, OpCode.createSession);
      database.append(new Request(7, 0, OpCode.createSession, header, new CreateSessionTxn(1), 1));
      Callable<?> commitAndSnapshot =
          () -> {
            database.commit();
            database.setlastProcessedZxid(1);
            return disk.log()
                .save(database.getDataTree(), database.getSessionWithTimeOuts(), false);
          };
      assertThat(syncedBy(commitAndSnapshot))
          .containsSubsequence(files, files.resolve("snapshot.1"), files);
    }

    try (Stream<Path> leftBehind = Files.list(files)) {
      assertThat(syncedBy(() -> reopen(folder))).containsAll(leftBehind.toList());
    }
  }

  /**
   * Any failure to open a disk counts as damage, so a sync that fails for a while must not be one.
   */
  @Test
  void aSoundFolderIsJudgedWithoutSyncingIt() throws Exception {
    Path folder = scratch.resolve("keeper");
    reopen(folder);
    Callable<?> judge =
        () -> {
          Disk.open(folder, ALONE).close();
          return null;
        };
    assertThat(syncedBy(judge)).noneMatch(file -> file.startsWith(folder));
  }

  private static Void reopen(Path folder) throws Exception {
    try (Disk disk = Disk.open(folder, ALONE)) {
      disk.prepare(
          new Comparison(
              new KeeperAddress("k", 1), disk.standing(Standing.Phase.WAITING), Map.of()));
    }
    return null;
  }

  private List<Path> syncedBy(Callable<?> work) throws Exception {
    Path record = scratch.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      work.call();
      recording.dump(record);
    }
    return RecordingFile.readAllEvents(record).stream()
        .filter(event -> event.getString("path") != null)
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
