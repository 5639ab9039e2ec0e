package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A node that is slow to fetch its copies declines further ones, unless nobody else will do. */
@Isolated
class SlowReplicaTest {
  private static final int RUNS = 40;

  @Test
  void itsCopiesGoToSpares() {
    play(List.of("n3"), (runs, copies) -> assertThat(copies).isLessThanOrEqualTo(RUNS / 5));
  }

  @Test
  void everyRunIsStoredThoughTooFewNodesKeepPace() {
    play(List.of("n2", "n3"), (runs, copies) -> assertThat(runs).isEqualTo(RUNS));
  }

  private interface Outcome {
    void check(int runs, long copiesOnLast);
  }

  private static void play(List<String> slow, Outcome outcome) {
    SimulatedStores.play(
        5,
        Medium.DISKS,
        4,
        SimulatedStores.FORTNIGHT,
        (cluster, stores) -> {
          cluster
              .network()
              .chargeTransfers(
                  (from, to, bytes) -> {
                    if (bytes == RunClient.BYTES) {
                      cluster
                          .clock()
                          .sleep(Duration.ofMillis(slow.contains(to.id()) ? 20_000 : 300));
                    }
                  });
          var runs = new ArrayList<RunClient>();
          for (int i = 0; i < RUNS; i++) {
            runs.add(new RunClient(cluster, stores, "run" + i));
            assertThat(runs.getLast().tryUpload(cluster.node("n0"))).isTrue();
          }
          cluster.network().chargeTransfers((_, _, _) -> {});
          stores.sleep(300);
          stores.assertTidy(3);
          outcome.check(
              stores.files().size(),
              runs.stream().filter(run -> run.logsFile().replicas().contains("n3")).count());
        });
  }
}
