package io.cutcheck.cluster.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.scratch.DiskActivity;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ScrubberTest {
  private static final int FILES = 8;

  /** At its usual pace they would take 32 s, after a rest of up to 15. */
  @Test
  void oneBadCopyHasTheRestOfTheDiskReadQuickly(@TempDir Path store) {
    SimulatedCluster.play(
        0,
        cluster -> {
          var disk = new LocalReplicas(store, new DiskActivity(cluster.clock()), cluster.clock());
          var scrubber = new Scrubber(disk, cluster.clients());
          cluster.clients().repeat("scrub", Duration.ZERO, scrubber::scrubAll);
          cluster.clock().sleep(Duration.ofSeconds(301));
          for (int i = 0; i < FILES; i++) {
            Path path = disk.folders().path(new FileName("run-" + i, "0".repeat(64)));
            Files.createDirectories(path.getParent());
            try (var sparse = new RandomAccessFile(path.toFile(), "rw")) {
              sparse.setLength(32 << 20);
            }
          }
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(disk.damaged()).isEqualTo(FILES);
        });
  }
}
