package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.cluster.upload.UploadReceipt.Kind;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** No node keeps a call whose client has gone. What it has recorded by then is a job like any. */
@Isolated
class VanishingClientsTest {
  private static final Times SLOW_TO_READ = new Times(Duration.ofMinutes(1), Duration.ZERO);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Test
  void theWaitEndsWithItsClientAndItsRepetitionsCostNoSecondReading() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night =
              new SimulatedNight(
                  cluster,
                  3,
                  Machine.USUAL,
                  SLOW_TO_READ,
                  1,
                  Map.of("n0", 1.0, "n1", 1.0, "n2", 1.0))) {
            for (int tries = 0; tries < 3; tries++) {
              long start = cluster.clock().nanoTime();
              assertThatIOException()
                  .isThrownBy(
                      () ->
                          night.answerOf(
                              "n0", "run", () -> cluster.clock().hasElapsed(PATIENCE, start)))
                  .withMessageContaining("the client has gone");
              assertThat(cluster.clock().since(start)).isLessThan(PATIENCE.plusSeconds(1));
              assertThat(night.worker("n0").services().uploads().hasOpenUploads()).isFalse();
            }
            UploadReceipt receipt = night.answerOf("n0", "run");
            assertThat(receipt.kind()).isEqualTo(Kind.SAME);
            assertThat(receipt.isUnvalidated()).isFalse();
            assertThat(
                    cluster.nodes().stream()
                        .map(
                            node ->
                                night
                                    .worker(node.id())
                                    .jobs()
                                    .scheduler()
                                    .timeUsedBy(WorkClass.UPLOAD))
                        .reduce(Duration.ZERO, Duration::plus))
                .isLessThan(SLOW_TO_READ.reading().plusSeconds(5));
          }
        });
  }
}
