package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.catalog.repair.Repack;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.Recount;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.cleanup.Repacker;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs that share a file are deleted, damaged and mended one by one. */
@Isolated
class PackTest {
  /** Besides the index of a pack that was written again. */
  static void assertOnlyUsedBytesAreKept(SimulatedStores stores) throws Unavailable {
    for (FileRow file : stores.files()) {
      List<FileSlice> used = stores.catalog().read(new Repack.UsedSlices(file.name()));
      long names =
          stores
              .catalog()
              .inspect(
                  rows ->
                      FileTable.USES
                          .values(rows, file.name())
                          .filter(use -> use.kind() == FileUse.Kind.LOGS)
                          .mapToLong(use -> use.run().length() + 1)
                          .sum());
      assertThat(used.stream().distinct().mapToLong(slice -> slice.blob().bytes()).sum())
          .as("bytes in use of " + file)
          .isBetween(
              file.blob().bytes() - names - Integer.BYTES * (used.size() + 3L),
              file.blob().bytes());
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunThatStaysDoesNotKeepItsNeighboursBytes(Medium medium) {
    SimulatedStores.play(
        3,
        medium,
        5,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 5, file -> file);
          runs.get(3).publish();
          for (int gone : List.of(0, 2, 4)) {
            runs.get(gone).delete();
          }
          stores.sleep(60);

          assertOnlyUsedBytesAreKept(stores);
          assertThat(runs.get(1).logsFile().blob().bytes())
              .as("two parts, their names and their index")
              .isEqualTo(2 * RunClient.BYTES + "r1\nr3".length() + 20);
          FileRow pack = runs.get(1).logsFile();
          SimulatedNode node = stores.anyNode();
          byte[] file =
              node.call(() -> stores.of(node).bytes(new FileSlice(pack.name(), 0, pack.blob())));
          assertThat(Pack.partsOf(file)).extracting(Pack.Part::run).containsExactly("r1", "r3");
          stores.assertTidy(3);
          runs.get(1).assertReadable();
          runs.get(3).assertReadable();
          assertThat(stores.catalog().inspect(Recount::problems)).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void partsThatAreReadTogetherAreEachTheirOwnAndNeverDamaged(Medium medium) {
    SimulatedStores.play(
        3,
        medium,
        5,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 8, file -> file);
          stores.sleep(2);
          var expected = new LinkedHashMap<FileSlice, byte[]>();
          for (RunClient run : runs) {
            expected.put(run.row().orElseThrow().logs(), run.logs());
          }
          List<FileSlice> all = List.copyOf(expected.keySet());
          SimulatedNode node = stores.anyNode();
          Callable<Map<FileSlice, byte[]>> read =
              () -> Pack.read(node.catalog(), stores.of(node), all, all.size(), node.tasks());
          assertThat(node.call(read)).containsExactlyInAnyOrderEntriesOf(expected);

          FileRow pack = runs.getFirst().logsFile();
          damageSecondPart(stores, pack, pack.replicas());
          expected.remove(all.get(1));
          assertThat(node.call(read)).containsExactlyInAnyOrderEntriesOf(expected);
        });
  }

  @Test
  void aDamagedCopyOfAPackIsNeverReadAndIsReplaced() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        5,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          stores.sleep(2);
          FileRow pack = runs.getFirst().logsFile();
          String node = pack.replicas().getFirst();
          damageSecondPart(stores, pack, List.of(node));

          runs.get(1).assertReadable();
          stores.sleep(5);
          assertThat(stores.hasSound(node, pack)).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRunThatIsDamagedEverywhereIsMendedByItsUploadAndCostsNoNeighbour(Medium medium) {
    SimulatedStores.play(
        3,
        medium,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          stores.sleep(2);
          RunClient run = runs.get(1);
          damageSecondPart(stores, run.logsFile(), run.logsFile().replicas());
          SimulatedNode node = stores.anyNode();
          RunStore store = stores.of(node);
          RunRow row = run.row().orElseThrow();
          assertThatThrownBy(() -> node.call(() -> store.bytes(row.logs())))
              .isInstanceOf(Unavailable.class);
          assertThat(run.tryUpload(node)).isFalse();

          HashedFile same = store.scratch().write(out -> out.write(run.logs()));
          assertThat(node.call(() -> Repacker.rescue(node.catalog(), store, row, same)))
              .isPresent();
          cluster.clock().sleep(Duration.ofMinutes(10));

          for (RunClient each : runs) {
            each.assertReadable();
          }
          assertOnlyUsedBytesAreKept(stores);
          stores.assertTidy(3);
        });
  }

  @Test
  void aPackThatIsDamagedEverywhereLosesOnlyTheRunThatIs() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          stores.sleep(2);
          FileRow pack = runs.getFirst().logsFile();
          damageSecondPart(stores, pack, pack.replicas());
          cluster.clock().sleep(Duration.ofMinutes(10));

          assertThat(runs.get(1).row().orElseThrow().isLost()).isTrue();
          runs.get(0).assertReadable();
          runs.get(2).assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aCatalogThatGoesBackFindsItsRunsInThePacksSuccessor(Medium medium) {
    SimulatedStores.play(
        3,
        medium,
        5,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 4, file -> file);
          FileRow first = runs.getFirst().logsFile();
          List<RunClient> kept = runs.subList(2, 4);
          List<RunRow> backup = kept.stream().map(run -> run.row().orElseThrow()).toList();
          for (RunClient gone : runs.subList(0, 2)) {
            gone.delete();
            stores.sleep(60);
          }
          stores.assertTidy(3);
          assertThat(stores.files()).hasSize(1).doesNotContain(first);

          stores
              .catalog()
              .commit(
                  tx -> {
                    FileTable.put(tx, first);
                    backup.forEach(
                        old ->
                            RunTable.put(tx, RunTable.RUNS.get(tx, old.name()).orElseThrow(), old));
                    FileTable.REMOVALS.scan(tx).toList().forEach(row -> tx.write(row.key(), null));
                    return null;
                  });
          assertThatThrownBy(kept.getFirst()::assertReadable).isInstanceOf(Unavailable.class);
          cluster.clock().sleep(Duration.ofMinutes(10));

          for (RunClient run : kept) {
            run.assertReadable();
          }
        });
  }

  @Test
  void aPackThatCannotBeSalvagedIsNotTriedWithoutPause() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = RunClient.uploadPack(cluster, stores, "r", 3, file -> file).get(1);
          stores.sleep(2);
          damageSecondPart(stores, run.logsFile(), run.logsFile().replicas());
          assertThatThrownBy(run::assertReadable).isInstanceOf(Unavailable.class);
          var reads = new AtomicInteger();
          stores.intercept(
              new InterceptedCatalog.Interceptor() {
                @Override
                public Object afterRead(Object answer) {
                  reads.incrementAndGet();
                  return answer;
                }
              });
          stores.sleep(20);
          assertThat(reads).hasValueLessThan(1000);
        });
  }

  private static void damageSecondPart(SimulatedStores stores, FileRow pack, List<String> nodes)
      throws IOException {
    if (nodes.isEmpty()) {
      byte[] bytes = stores.bucket().get(pack.name(), InputStream::readAllBytes).orElseThrow();
      bytes[RunClient.BYTES]++;
      stores.bucket().put(pack.name(), bytes);
    }
    for (String node : nodes) {
      Path copy = stores.folderOf(node).resolve(pack.name());
      byte[] bytes = Files.readAllBytes(copy);
      bytes[RunClient.BYTES]++;
      Files.write(copy, bytes);
    }
  }
}
