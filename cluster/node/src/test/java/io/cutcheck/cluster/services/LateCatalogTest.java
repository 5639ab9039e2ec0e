package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.upload.UploadReceipt.Kind;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class LateCatalogTest {
  @Test
  void aLargeUploadKeepsItsCopiesUntilTheCatalogAnswersAgain() throws Exception {
    String log =
        new Random(1)
            .longs(160_000)
            .mapToObj("{\"set\":{\"x\":%d}}\n"::formatted)
            .collect(Collectors.joining());
    var packed = new ByteArrayOutputStream();
    Traces.writeTar(
        RunSource.ofFiles(
            "run", Map.of("p.jsonl.zst", Zstd.compress(log.getBytes(StandardCharsets.UTF_8)))),
        packed);
    byte[] tar = packed.toByteArray();

    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, SimulatedNight.PAYMENTS, 1)) {
            var copied = new AtomicLong();
            cluster
                .network()
                .chargeTransfers(
                    (_, _, bytes) -> {
                      if (copied.getAndAdd(bytes) == 0) {
                        cluster.zooKeeper().setDown(true);
                        cluster
                            .clients()
                            .once(
                                "the catalog's return",
                                () -> {
                                  cluster.clock().sleep(Duration.ofSeconds(10));
                                  cluster.zooKeeper().setDown(false);
                                });
                      }
                    });
            SimulatedWorker node = night.worker("n0");
            long start = cluster.clock().nanoTime();

            Kind kind =
                node.node()
                    .call(
                        () ->
                            node.answer(
                                "run", SimulatedNight.SUITE, tar, Duration.ZERO, () -> false))
                    .kind();

            assertThat(kind).isEqualTo(Kind.CREATED);
            assertThat(cluster.clock().since(start)).isGreaterThan(Duration.ofSeconds(10));
            assertThat(copied.get()).isBetween((long) tar.length, 2L * tar.length);
          }
        });
  }
}
