package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A folder has no runs, and the mark of another catalog. */
@Isolated
class ReusedFolderTest {
  private static final StoreSettings FLAGS =
      new StoreSettings(3, Duration.ofDays(14), Duration.ofSeconds(10), 0);

  @Test
  void aCrashBeforeItIsBoundLeavesNoCopyThatPassesForThatCatalogs() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 2, FLAGS.retention())) {
            stores.awaitReady();
            Path data = stores.diskOf(cluster.node("n0")).sharedRecords().resolve("/reused");
            Files.createDirectories(data.resolve("store"));
            Files.createFile(data.resolve("store/catalog-another"));
            open(cluster.start("new", ""), data);
            cluster.clock().sleep(Duration.ofSeconds(2));
            assertThat(new RunClient(cluster, stores, "run").tryUpload(cluster.node("n0")))
                .isTrue();
            cluster.clock().sleep(Duration.ofSeconds(2));

            SimulatedNode restarted = cluster.start("new", "");
            ReplicatedStore store = open(restarted, data);
            restarted.call(
                () -> {
                  store.bind();
                  return null;
                });
            cluster.clock().sleep(Duration.ofSeconds(60));
            assertThat(store.disk().runs()).containsExactly("run");
          }
        });
  }

  private static ReplicatedStore open(SimulatedNode node, Path data) throws IOException {
    var store = new ReplicatedStore(data, FLAGS, node.catalog(), node.peers(), node.tasks());
    node.serve(store.endpoints());
    return store;
  }
}
