package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** No node goes on with an upload whose client has gone. */
@Isolated
class VanishingClientsTest {
  private static final Times SLOW_TO_READ = new Times(Duration.ofMinutes(1), Duration.ZERO);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Test
  void validationEndsWithItsClient() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 1, SLOW_TO_READ, 1)) {
            uploadAndLeave(cluster, night, "n0");

            assertWorkedAndStopped(night.worker("n0").jobs().scheduler());
          }
        });
  }

  @Test
  void soDoesThatOfAPeerWhichWasGivenTheUpload() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 1, SLOW_TO_READ, 1)) {
            // A node passes uploads on until it has warmed up, which this one never begins.
            Scheduler cold = night.startUnready("cold").jobs().scheduler();
            cluster.clock().sleep(Duration.ofSeconds(1));

            uploadAndLeave(cluster, night, "cold");

            assertWorkedAndStopped(night.worker("n0").jobs().scheduler());
            assertThat(cold.timeUsedBy(WorkClass.UPLOAD)).isZero();
          }
        });
  }

  @Test
  void soDoesTheWaitForACore() {
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 1, SLOW_TO_READ, 1)) {
            Scheduler scheduler = night.worker("n0").jobs().scheduler();
            try (Permit _ = scheduler.requestToAcknowledge(1, 1)) {
              uploadAndLeave(cluster, night, "n0");

              assertThat(scheduler.waiting(WorkClass.UPLOAD)).isZero();
            }
          }
        });
  }

  private static void uploadAndLeave(SimulatedCluster cluster, SimulatedNight night, String node)
      throws IOException, InterruptedException {
    long start = cluster.clock().nanoTime();
    assertThatIOException()
        .isThrownBy(
            () -> night.answerOf(node, "run", () -> cluster.clock().hasElapsed(PATIENCE, start)))
        .withMessageContaining("the client has gone");
    assertThat(cluster.clock().since(start)).isLessThan(PATIENCE.plusSeconds(1));
    cluster.clock().sleep(Duration.ofSeconds(1));
    assertThat(night.rows().catalog().inspect(RunTable::count)).isZero();
  }

  private static void assertWorkedAndStopped(Scheduler scheduler) {
    assertThat(scheduler.timeUsedBy(WorkClass.UPLOAD)).isPositive();
    assertThat(scheduler.has(WorkClass.UPLOAD)).isFalse();
  }
}
