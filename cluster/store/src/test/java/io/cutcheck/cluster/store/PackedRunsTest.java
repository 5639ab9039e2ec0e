package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A run in a pack has no folder of its own, and is a run all the same. */
@Isolated
class PackedRunsTest {
  @Test
  void eachOneThatLacksACopyIsNamed() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          stores.sleep(5);
          cluster.node("n2").leave();
          stores.sleep(8);

          assertThat(stores.lacking()).containsExactlyInAnyOrder("r0", "r1", "r2");
        });
  }

  @Test
  void theirReportsMayUseTheReserve() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          long free = Files.getFileStore(stores.folderOf("n1")).getUsableSpace();
          var atReserve = new StoreSettings(3, FORTNIGHT, Duration.ofSeconds(10), free + free / 4);
          stores.start("n1", "", "n1", atReserve);
          stores.start("n2", "", "n2", atReserve);
          stores.sleep(20);

          assertThat(new RunClient(cluster, stores, "more").tryUpload(cluster.node("n0")))
              .isFalse();
          assertThat(runs.getFirst().tryPublish(cluster.node("n0"))).isTrue();
        });
  }

  @Test
  void aDeletedOneLeavesDisksThatAreAtTheirReserve() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          FileRow whole = runs.getFirst().logsFile();
          long free = Files.getFileStore(stores.folderOf("n0")).getUsableSpace();
          var atReserve = new StoreSettings(3, FORTNIGHT, Duration.ofSeconds(10), free + free / 4);
          for (String node : List.of("n0", "n1", "n2")) {
            stores.start(node, "", node, atReserve);
            stores.sleep(20);
          }
          runs.get(1).delete();
          runs.get(2).delete();
          stores.sleep(120);

          assertThat(runs.getFirst().logsFile().name()).isNotEqualTo(whole.name());
          runs.getFirst().assertReadable();
        });
  }

  @Test
  void aReportOpensTheReserveToNoLogs() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          long free = Files.getFileStore(stores.folderOf("n2")).getUsableSpace();
          var atReserve = new StoreSettings(3, FORTNIGHT, Duration.ofSeconds(10), free + free / 4);
          stores.start("n2", "", "n2", atReserve);
          stores.sleep(20);
          var run = new RunClient(cluster, stores, "r");
          assertThat(run.tryUpload(cluster.node("n0"))).isTrue();
          assertThat(run.tryPublish(cluster.node("n0"))).isTrue();
          stores.sleep(120);

          try (var files = Files.walk(stores.folderOf("n2"))) {
            String logs = run.logsFile().blob().hash();
            assertThat(files.map(Object::toString))
                .anyMatch(file -> file.contains("runs/r/"))
                .noneMatch(file -> file.contains(logs));
          }
        });
  }
}
