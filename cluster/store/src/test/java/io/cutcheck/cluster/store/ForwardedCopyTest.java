package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that passes an upload on becomes a replica from its own file, if that is sound. */
@Isolated
class ForwardedCopyTest {
  private static final byte[] TAR = {1, 2, 3};

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itNeedsNoTransferAndNeverKeepsADamagedFile(boolean sound) {
    SimulatedCluster.playMany(
        10,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 8, Duration.ofDays(1))) {
            SimulatedNode forwarder = cluster.node("n0");
            SimulatedNode owner = cluster.node("n1");
            ScratchFolder scratch = stores.of(forwarder).scratch();
            cluster.nodes().forEach(source -> cluster.network().cut(forwarder.id(), source.id()));
            try (var received = scratch.upload(new ByteArrayInputStream(TAR), TAR.length);
                var _ = scratch.lend("run", received);
                var tar =
                    stores.of(owner).scratch().spool(new ByteArrayInputStream(TAR), TAR.length)) {
              if (!sound) {
                Files.write(received.unchecked(), new byte[] {1, 2, 4});
              }
              List<String> replicas =
                  owner.call(
                      () ->
                          stores
                              .of(owner)
                              .storeTrace("run", tar, Optional.of(forwarder.id()))
                              .replicas());
              cluster.clock().sleep(Duration.ofSeconds(1));

              assertThat(replicas).hasSize(3).contains(forwarder.id());
              assertThat(stores.filesOnDisk(forwarder, "run")).hasSize(sound ? 1 : 0);
            }
          }
        });
  }
}
