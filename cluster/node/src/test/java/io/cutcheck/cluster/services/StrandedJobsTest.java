package io.cutcheck.cluster.services;

import static io.cutcheck.cluster.catalog.check.JobOrigin.BACKGROUND;
import static io.cutcheck.cluster.catalog.check.JobOrigin.UPLOAD;
import static io.cutcheck.cluster.simulation.RowFixtures.claim;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.services.SimulatedProcessor.Times;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** No job waits on a node that can't do it, or for a reason that is gone. */
@Isolated
class StrandedJobsTest {
  private static final Times QUICK = new Times(Duration.ofMillis(100), Duration.ofMillis(100));
  private static final Duration SOON = Duration.ofSeconds(30);

  private interface Scenario {
    void play(SimulatedCluster cluster, SimulatedNight night) throws Exception;
  }

  @Test
  void membersThatNeverBecomeReadyHoldUpNoJob() {
    play(
        3,
        QUICK,
        (cluster, night) -> {
          night.startUnready("u0");
          night.startUnready("u1");
          cluster.leadership().elect(cluster.node("u0"));
          List<CheckId> jobs =
              List.of(
                  night.assign("stored-0", claim(BACKGROUND, 1, "a bug")),
                  night.assign("stored-1", claim(UPLOAD, 1, "a bug")));
          assertThat(night.endWithin(SOON, jobs)).isTrue();
        });
  }

  @Test
  void aNodesOnlyJobIsTakenIfItWaitsForMemory() {
    play(
        3,
        QUICK,
        (cluster, night) -> {
          cluster.clock().sleep(Duration.ofSeconds(2));
          var scheduler =
              night.worker(night.rows().replicasOf("stored-0").getFirst()).jobs().scheduler();
          try (Permit _ = scheduler.request(WorkClass.READ, scheduler.memoryBytes(), 0)) {
            CheckId job = night.assign("stored-0", claim(BACKGROUND, 0, null));
            assertThat(night.endWithin(SOON, List.of(job))).isTrue();
          }
        });
  }

  @Test
  void anOutsiderFinishesTheJobOfReplicasThatCannotReachEachOther() {
    play(
        5,
        QUICK,
        (cluster, night) -> {
          cluster.clock().sleep(Duration.ofSeconds(5));
          List<String> replicas = night.rows().replicasOf("stored-0");
          for (String from : replicas) {
            replicas.stream()
                .filter(to -> !to.equals(from))
                .forEach(to -> cluster.network().cut(from, to));
          }
          CheckId job = night.assign("stored-0", claim(BACKGROUND, 0, null));
          assertThat(night.endWithin(Duration.ofSeconds(90), List.of(job))).isTrue();
        });
  }

  @Test
  void aNewJobDoesNotSitOutThePauseOfOneThatHadItsName() {
    play(
        3,
        QUICK,
        (cluster, night) -> {
          CheckId job = night.assign("stored-0", claim(BACKGROUND, 12, null));
          assertThat(night.endWithin(SOON, List.of(job))).isFalse();

          night.assign(job.run(), JobClaim.of(BACKGROUND));
          assertThat(night.endWithin(SOON, List.of(job))).isTrue();
        });
  }

  @Test
  void anOrderlyStopDoesNotCountAgainstAJob() {
    play(
        3,
        new Times(Duration.ofMillis(100), Duration.ofMinutes(5)),
        (cluster, night) -> {
          CheckId job = night.assign("stored-0", claim(BACKGROUND, 0, null));
          for (int restarts = 0; restarts < 6; restarts++) {
            cluster.clock().sleep(Duration.ofSeconds(10));
            assertThat(night.rows().check(job).claim().attempts()).isZero();
            assertThat(night.rows().check(job).claim().isSetAside()).isFalse();
            night.restart(night.awaitHolder(job));
          }
        });
  }

  private static void play(int nodes, Times times, Scenario scenario) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var night = new SimulatedNight(cluster, nodes, times, 1)) {
            night.store(2);
            scenario.play(cluster, night);
          }
        });
  }
}
