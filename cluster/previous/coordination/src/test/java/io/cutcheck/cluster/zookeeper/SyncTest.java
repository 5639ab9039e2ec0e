package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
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
  private static final Ensemble ALONE = Ensemble.foundedBy(List.of(new ServerAddress("k", 1)));

  @TempDir Path scratch;

  @Test
  void everyFileThatARestartNeedsIsSyncedWithItsFolder() throws Exception {
    Path folder = scratch.resolve("keeper");
    Path files = folder.resolve("version-2");
    assertThat(syncedBy(() -> reopen(folder)))
        .containsSubsequence(files.resolve("snapshot.0"), files)
        .contains(folder, scratch);

    try (DataDirectory disk = DataDirectory.open(folder, ALONE)) {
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

  /** A sync that fails for a while must not keep a server from saying how far its disk is. */
  @Test
  void aSoundFolderIsJudgedWithoutSyncingIt() throws Exception {
    Path folder = scratch.resolve("keeper");
    reopen(folder);
    Callable<?> judge =
        () -> {
          DataDirectory.open(folder, ALONE).close();
          return null;
        };
    assertThat(syncedBy(judge)).noneMatch(file -> file.startsWith(folder));
  }

  /**
   * After a failed sync the kernel keeps showing the pages, takes them for clean, and lets the next
   * sync succeed. Only bytes that are written again reach the disk.
   */
  @Test
  void theNewestLogsAreWrittenAgainBeforeTheyAreSynced() throws Exception {
    Path folder = scratch.resolve("keeper");
    reopen(folder);
    try (DataDirectory disk = DataDirectory.open(folder, ALONE)) {
      for (int zxid = 1; zxid <= 2; zxid++) {
        TxnHeader header = new TxnHeader(zxid, 0, zxid, 0, OpCode.createSession);
        disk.database()
            .append(
                new Request(zxid, 0, OpCode.createSession, header, new CreateSessionTxn(1), zxid));
        disk.database().commit();
        disk.database().rollLog();
      }
    }
    List<RecordedEvent> events = recorded(() -> reopen(folder));
    for (String name : List.of("log.1", "log.2")) {
      Path log = folder.resolve("version-2").resolve(name);
      long written = 0;
      long synced = 0;
      for (RecordedEvent event : events) {
        if (log.toString().equals(event.getString("path"))) {
          written += isSync(event) ? 0 : event.getLong("bytesWritten");
          synced = isSync(event) ? written : synced;
        }
      }
      assertThat(synced).as("bytes of %s written and then synced", name).isEqualTo(Files.size(log));
    }
  }

  private static Void reopen(Path folder) throws Exception {
    try (DataDirectory disk = DataDirectory.open(folder, ALONE)) {
      disk.prepare(
          new RecoveryCheck(
              new ServerAddress("k", 1), disk.status(ServerStatus.Phase.WAITING), Map.of()));
    }
    return null;
  }

  private List<Path> syncedBy(Callable<?> work) throws Exception {
    return recorded(work).stream()
        .filter(event -> isSync(event) && event.getString("path") != null)
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }

  private static boolean isSync(RecordedEvent event) {
    return event.getEventType().getName().equals("jdk.FileForce");
  }

  private List<RecordedEvent> recorded(Callable<?> work) throws Exception {
    Path record = scratch.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.enable("jdk.FileWrite").withThreshold(Duration.ZERO).with("throttle", "off");
      recording.start();
      work.call();
      recording.dump(record);
    }
    return RecordingFile.readAllEvents(record).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .toList();
  }
}
