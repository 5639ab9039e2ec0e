package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An error in reading is not taken for damage. A folder under a file's name can't be read. */
@Isolated
class UnreadableCopiesTest {
  enum Fault {
    ALL_FILES_FAIL,
    THE_REPORT_FAILS,
    THE_VOLUME_IS_AWAY
  }

  @ParameterizedTest
  @EnumSource
  void allCopiesAreBackWhenTheFaultHasPassed(Fault fault) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 3, Duration.ofDays(14))) {
            RunClient run = stored(cluster, stores);
            var files = new HashMap<Path, byte[]>();
            for (SimulatedNode node : cluster.nodes()) {
              for (Path file : stores.filesOnDisk(node, "run")) {
                if (fault != Fault.THE_REPORT_FAILS || !file.endsWith(run.logsFile().name())) {
                  files.put(file, Files.readAllBytes(file));
                }
              }
            }
            for (Path file : files.keySet()) {
              Files.delete(file);
              if (fault != Fault.THE_VOLUME_IS_AWAY) {
                Files.createDirectory(file);
              }
            }
            cluster.clock().sleep(Duration.ofMinutes(1));
            for (var file : files.entrySet()) {
              Files.deleteIfExists(file.getKey());
              Files.write(file.getKey(), file.getValue());
            }
            cluster.clock().sleep(Duration.ofSeconds(30));

            run.assertReadable();
            stores.assertTidy(3);
          }
        });
  }

  @Test
  void aCopyThatStaysUnreadableIsMadeAnew() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 3, Duration.ofDays(14))) {
            FileRow trace = stored(cluster, stores).logsFile();
            Path file = stores.folderOf(stores.anyNode().id()).resolve(trace.name());
            Files.delete(file);
            Files.createSymbolicLink(file, file);
            cluster.clock().sleep(Duration.ofMinutes(1));
            assertThat(Sha256.of(file)).isEqualTo(trace.blob());
          }
        });
  }

  @Test
  void theLastCopyIsFetchedFromANodeThatHasLeftForItsDisk() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 3, Duration.ofDays(14))) {
            RunClient run = stored(cluster, stores);
            cluster.zooKeeper().unlist("n1");
            cluster.node("n2").kill();
            for (Path file : stores.filesOnDisk(cluster.node("n0"), "run")) {
              Files.delete(file);
            }
            cluster.clock().sleep(Duration.ofMinutes(2));
            cluster.node("n1").kill();
            run.assertReadable();
          }
        });
  }

  @Test
  void aReaderLeavesAFrozenReplicaLongBeforeItsSessionEnds() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 4, Duration.ofDays(14))) {
            RunClient run = stored(cluster, stores);
            List<String> replicas = run.logsFile().replicas();
            SimulatedNode reader =
                cluster.nodes().stream()
                    .filter(it -> !replicas.contains(it.id()))
                    .findAny()
                    .orElseThrow();
            var logs = run.row().orElseThrow().logs();
            cluster.node(replicas.get(1)).pause();
            long start = cluster.clock().nanoTime();

            assertThat(reader.call(() -> stores.of(reader).bytes(logs))).isEqualTo(run.logs());
            assertThat(cluster.clock().since(start))
                .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
          }
        });
  }

  private static RunClient stored(SimulatedCluster cluster, SimulatedStores stores)
      throws InterruptedException {
    var run = new RunClient(cluster, stores, "run");
    run.upload();
    run.publish();
    cluster.clock().sleep(Duration.ofSeconds(5));
    return run;
  }
}
