package io.cutcheck.cluster.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes at half load, of which one goes on answering, with next to no core for its jobs. */
@Isolated
class SlowMachineTest {
  /** The job of a slow node must first be noticed, and is then read and checked again. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(45);

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.01})
  void noRunWaitsForIt(double share) {
    SimulatedCluster.playMany(
        10,
        cluster -> {
          try (var night =
              new SimulatedNight(
                  cluster, 5, SimulatedNight.PAYMENTS, SimulatedNight.PAYMENTS_QUESTIONS)) {
            Future<Void> load = night.uploadEvery(Duration.ofSeconds(6));
            cluster.clock().sleep(Duration.ofSeconds(30));
            night.worker("n" + cluster.random().nextInt(5)).processor().throttle(share);
            cluster.clock().sleep(Duration.ofMinutes(2));
            load.cancel(true);

            assertThat(night.longestWait(0, cluster.clock().nanoTime())).isLessThan(LONGEST_WAIT);
          }
        });
  }
}
