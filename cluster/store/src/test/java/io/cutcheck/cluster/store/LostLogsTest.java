package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.repair.LoseFile;
import io.cutcheck.cluster.catalog.repair.LostFiles;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.UnplacedLogs;
import io.cutcheck.cluster.simulation.Recount;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Logs count as lost only while no copy of them is there. */
@Isolated
class LostLogsTest {
  private static final Duration RETENTION = Duration.ofMinutes(1);

  @ParameterizedTest
  @EnumSource
  void aCopyThatTurnsUpBringsItsRunsBack(Medium medium) {
    SimulatedStores.play(
        2,
        medium,
        4,
        RETENTION,
        (cluster, stores) -> {
          var runs = new ArrayList<>(RunClient.uploadPack(cluster, stores, "r", 3, file -> file));
          runs.add(stores.upload("alone"));
          for (RunClient run : runs) {
            run.pin();
          }
          stores.sleep(5);
          var contents = new LinkedHashMap<FileRow, byte[]>();
          for (FileRow file : stores.files()) {
            contents.put(file, takeAway(stores, file));
            lose(stores, file);
          }
          RunClient deleted = runs.removeFirst();
          deleted.delete();
          runs.getFirst().upload();
          for (var file : contents.entrySet()) {
            putOneBack(stores, file.getKey(), file.getValue());
          }

          stores.sleep(200);

          for (RunClient run : runs) {
            run.assertReadable();
          }
          assertThat(deleted.row()).isEmpty();
          PackTest.assertOnlyUsedBytesAreKept(stores);
          stores.assertTidy(3);
          assertThat(stores.catalog().inspect(Recount::problems)).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS, false", "BUCKET, false", "DISKS, true", "BUCKET, true"})
  void aDamagedCopyStaysForAsLongAsItsLostRun(Medium medium, boolean byVersion3) {
    SimulatedStores.play(
        1,
        medium,
        3,
        RETENTION,
        (cluster, stores) -> {
          RunClient run = RunClient.uploadPack(cluster, stores, "r", 3, file -> file).getFirst();
          run.pin();
          stores.sleep(5);
          FileRow pack = run.logsFile();
          byte[] content = takeAway(stores, pack);
          if (byVersion3) {
            loseAsVersion3(stores, pack);
          } else {
            lose(stores, pack);
          }
          content[0]++;
          putOneBack(stores, pack, content);
          Callable<List<String>> kept =
              () ->
                  medium == Medium.BUCKET
                      ? stores.objects()
                      : stores.namesUnder(pack.replicas().getFirst(), "set-aside");

          stores.sleep(300);
          assertThat(run.row().orElseThrow().isLost()).isTrue();
          assertThat(kept.call()).hasSize(1);

          run.delete();
          stores.sleep(300);
          assertThat(kept.call()).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aLateWordOfALossUndoesNoUpload(Medium medium) {
    SimulatedStores.play(
        1,
        medium,
        3,
        SimulatedStores.FORTNIGHT,
        (_, stores) -> {
          RunClient run = stores.upload("run");
          stores.sleep(5);
          var heldBack = new ArrayList<LoseFile>();
          stores.intercept(
              new InterceptedCatalog.Interceptor() {
                @Override
                public Command<?> before(Command<?> command) throws InterruptedException {
                  if (command instanceof LoseFile loss) {
                    heldBack.add(loss);
                    stores.sleep(3600);
                  }
                  return command;
                }
              });
          takeAway(stores, run.logsFile());
          while (heldBack.isEmpty()) {
            stores.sleep(1);
          }
          run.upload();

          assertThat(stores.catalog().execute(heldBack.getFirst())).isFalse();
          run.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void runsThatVersion3HasLostComeBackToo(Medium medium) {
    SimulatedStores.play(
        1,
        medium,
        4,
        RETENTION,
        (cluster, stores) -> {
          List<RunClient> packed = RunClient.uploadPack(cluster, stores, "r", 5, file -> file);
          List<RunClient> pinned = List.of(packed.get(1), packed.get(3), stores.upload("alone"));
          for (RunClient run : pinned) {
            run.pin();
          }
          stores.sleep(5);
          var contents = new LinkedHashMap<FileRow, byte[]>();
          for (FileRow file : stores.files()) {
            contents.put(file, takeAway(stores, file));
            loseAsVersion3(stores, file);
          }
          stores.sleep(100);
          assertThat(packed.getFirst().row()).as("a neighbour").isEmpty();

          for (var file : contents.entrySet()) {
            putOneBack(stores, file.getKey(), file.getValue());
          }
          stores.sleep(300);

          for (RunClient run : pinned) {
            run.assertReadable();
          }
          PackTest.assertOnlyUsedBytesAreKept(stores);
          stores.assertTidy(3);
          assertThat(stores.catalog().inspect(Recount::problems)).isEmpty();
        });
  }

  /** That left nothing but the run's own row. The upgrade follows. */
  private static void loseAsVersion3(SimulatedStores stores, FileRow file) throws IOException {
    stores
        .catalog()
        .commit(
            tx -> {
              LostFiles.lose(tx, file.name());
              for (String table : List.of("lost-logs", "lost-folder")) {
                Key all = Key.EMPTY.with(table);
                tx.stream(all, all.end()).toList().forEach(row -> tx.write(row.key(), null));
              }
              return null;
            });
    stores
        .catalog()
        .upgrade(
            new RowConversion(
                "run",
                _ -> true,
                (tx, row) -> UnplacedLogs.note(tx, CatalogCodec.read(row.value(), RunRow.class))));
  }

  private static void lose(SimulatedStores stores, FileRow file) throws IOException {
    stores
        .catalog()
        .commit(
            tx -> {
              LostFiles.lose(tx, file.name());
              return null;
            });
  }

  private static byte[] takeAway(SimulatedStores stores, FileRow file) throws IOException {
    byte[] content = stores.bucket().objects().remove(file.name());
    for (String node : file.replicas()) {
      Path copy = stores.folderOf(node).resolve(file.name());
      content = Files.readAllBytes(copy);
      Files.delete(copy);
    }
    return content;
  }

  private static void putOneBack(SimulatedStores stores, FileRow file, byte[] content)
      throws IOException {
    if (file.replicas().isEmpty()) {
      stores.bucket().put(file.name(), content);
    } else {
      Path copy = stores.folderOf(file.replicas().getFirst()).resolve(file.name());
      Files.createDirectories(copy.getParent());
      Files.write(copy, content);
    }
  }
}
