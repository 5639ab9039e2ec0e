package io.cutcheck.cluster.services;

import static io.cutcheck.cluster.services.SimulatedNight.PAYMENTS;
import static io.cutcheck.cluster.services.SimulatedNight.PAYMENTS_QUESTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.queue.WithheldJobs;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.services.SimulatedWorker.Machine;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** An upload that waits for its validation waits for no check. */
@Isolated
class AwaitedUploadsTest {
  private static final int BACKLOG = 30;

  /** Each check takes minutes, and none of its questions is long. */
  private static final Times SLOW_TO_CHECK = new Times(PAYMENTS.reading(), Duration.ofSeconds(1));

  /** For the copies and the reading, on the slowest core. */
  private static final Duration OWN_WORK = Duration.ofSeconds(12);

  @Test
  void aNewRunAndARepeatedOneGoAheadOfTheBacklogAndOfTheChecksUnderWay() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, SLOW_TO_CHECK, 10 * PAYMENTS_QUESTIONS)) {
            for (int i = 0; i < BACKLOG; i++) {
              night.upload();
              cluster.clock().sleep(Duration.ofSeconds(3));
            }
            while (night.rows().catalog().inspect(RunTable::count) < BACKLOG) {
              cluster.clock().sleep(Duration.ofSeconds(1));
            }
            for (String run : List.of("new", "run-" + (BACKLOG - 1), "another")) {
              long start = cluster.clock().nanoTime();
              assertThat(night.answerOf("n0", run).isUnvalidated()).isFalse();
              assertThat(cluster.clock().since(start)).as(run).isLessThan(OWN_WORK);
            }
            assertThat(night.rows().catalog().inspect(CheckTable::backlog))
                .isGreaterThan(BACKLOG / 2);
          }
        });
  }

  /** The nodes have no core to offer, so the job is granted to none. */
  @Test
  void anUploadForWhichNoMachineHasRoomIsRefusedAfter45Seconds(@TempDir Path folder) {
    Path full = folder.resolve("full");
    WithheldJobs.arm(full.toString());
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var night = new SimulatedNight(cluster, 3, PAYMENTS, PAYMENTS_QUESTIONS)) {
            Files.createFile(full);
            cluster.clock().sleep(Duration.ofSeconds(5));
            long start = cluster.clock().nanoTime();
            assertThatIOException()
                .isThrownBy(() -> night.answerOf("n0", "run"))
                .withMessageContaining("too busy");
            assertThat(cluster.clock().since(start))
                .isBetween(Duration.ofSeconds(45), Duration.ofSeconds(50));

            Files.delete(full);
            assertThat(night.answerOf("n0", "run").isUnvalidated()).isFalse();
          }
        });
  }

  @Test
  void oneThatAMachineIsReadingWaitsLonger() {
    var slowToRead = new Times(Duration.ofSeconds(55), PAYMENTS.question());
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var night =
              new SimulatedNight(
                  cluster,
                  3,
                  Machine.USUAL,
                  slowToRead,
                  1,
                  Map.of("n0", 1.0, "n1", 1.0, "n2", 1.0))) {
            long start = cluster.clock().nanoTime();
            assertThat(night.answerOf("n0", "run").isUnvalidated()).isFalse();
            assertThat(cluster.clock().since(start)).isGreaterThan(Duration.ofSeconds(50));
          }
        });
  }
}
