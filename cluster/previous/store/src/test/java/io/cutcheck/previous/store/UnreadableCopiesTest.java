package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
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
              for (Path file : DurableFiles.list(stores.folderOf(node, "run"))) {
                if (fault != Fault.THE_REPORT_FAILS
                    || !file.endsWith(run.entry().record().trace().hash())) {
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
            run.assertTidy();
          }
        });
  }

  @Test
  void aCopyThatStaysUnreadableIsMadeAnew() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 3, Duration.ofDays(14))) {
            Blob trace = stored(cluster, stores).entry().record().trace();
            Path file = stores.folderOf(stores.anyNode(), "run").resolve(trace.hash());
            Files.delete(file);
            Files.createSymbolicLink(file, file);
            cluster.clock().sleep(Duration.ofMinutes(1));
            assertThat(Sha256.of(file)).isEqualTo(trace);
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
            for (Path file : DurableFiles.list(stores.folderOf(cluster.node("n0"), "run"))) {
              Files.delete(file);
            }
            cluster.clock().sleep(Duration.ofMinutes(2));
            cluster.node("n1").kill();
            run.assertReadable();
          }
        });
  }

  @Test
  void aFileThatWasAwayIsSetAsideAndNotDestroyedIfTheCatalogLacksItsRun() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 3, Duration.ofDays(14))) {
            Blob trace = stored(cluster, stores).entry().record().trace();
            NodeDisk disk = stores.diskOf(cluster.node("n0"));
            Path file = stores.folderOf(cluster.node("n0"), "run").resolve(trace.hash());
            Path away = Files.move(file, file.resolveSibling("away"));
            disk.replicas().scrub("run");
            Files.move(away, file);

            disk.setAside().add(disk.manifests().read("run").orElseThrow());

            assertThat(disk.setAside().files("run")).containsKey(trace);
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
