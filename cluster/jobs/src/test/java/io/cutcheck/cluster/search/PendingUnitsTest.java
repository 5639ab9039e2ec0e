package io.cutcheck.cluster.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A search's units in virtual time, with workers that are slow, fail, or never answer. */
@Isolated
class PendingUnitsTest {
  private static final int UNITS = 30;

  @Test
  void everyUnitGetsItsOwnOutcomeAsLongAsOneWorkerIsSound() {
    SimulatedCluster.playMany(
        2000,
        cluster -> {
          var units = new PendingUnits(cluster.clock());
          startWorker(cluster, units, 0);
          for (int worker = cluster.random().nextInt(5); worker > 0; worker--) {
            startWorker(cluster, units, 0.3);
          }
          var entries =
              IntStream.range(0, UNITS)
                  .mapToObj(unit -> units.post(new byte[] {(byte) unit}))
                  .toList();
          for (PendingUnits.Entry entry : entries) {
            while (entry.outcome().isEmpty()) {
              units.awaitBriefly(entry);
              assertThat(cluster.clock().since(0)).isLessThan(Duration.ofMinutes(1));
            }
            assertThat(entry.outcome().get()).isEqualTo(outcomeOf(entry));
          }
          units.close();
          assertThat(units.take()).isEmpty();
        });
  }

  @Test
  void aUnitIsHandedOutAgainOnlyWhenOverdueAndTheFirstOutcomeStands() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var units = new PendingUnits(cluster.clock());
          PendingUnits.Entry entry = units.post(new byte[1]);
          assertThat(units.poll()).contains(entry);
          assertThat(units.poll()).isEmpty();
          cluster.clock().sleep(Duration.ofSeconds(1));
          assertThat(units.poll()).contains(entry);

          units.finish(entry, new byte[] {1});
          units.finish(entry, new byte[] {2});
          assertThat(entry.outcome().orElseThrow()).containsExactly(1);
        });
  }

  private static void startWorker(SimulatedCluster cluster, PendingUnits units, double faults) {
    RandomGenerator random = cluster.random();
    cluster
        .clients()
        .once(
            "worker",
            () -> {
              while (units.take().orElse(null) instanceof PendingUnits.Entry entry) {
                cluster
                    .clock()
                    .sleep(
                        Duration.ofMillis(
                            random.nextLong(random.nextDouble() < faults ? 2000 : 100)));
                if (random.nextDouble() >= faults) {
                  units.finish(entry, outcomeOf(entry));
                } else if (random.nextBoolean()) {
                  units.giveBack(entry);
                } else {
                  return;
                }
              }
            });
  }

  private static byte[] outcomeOf(PendingUnits.Entry entry) {
    return new byte[] {(byte) ~entry.unit()[0]};
  }
}
