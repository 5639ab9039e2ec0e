package io.cutcheck.previous.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.previous.simulation.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ArrivalClockTest {
  @Test
  void onlyACallThatMayHaveWaitedIsDatedBack() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Clock clock = cluster.clock();
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          try (var arrivals = new ArrivalClock(catalog, clock)) {
            run(arrivals, clock);
            CallArrival prompt = arrivals.arrivalOf(clock.nanoTime());
            assertThat(prompt.earliest()).isEqualTo(prompt.latest());

            arrivals.look();
            clock.sleep(Duration.ofMillis(300));
            catalog.catchUp();
            arrivals.look();
            assertThat(arrivals.arrivalOf(clock.nanoTime()).earliest())
                .as("after a pause")
                .isEqualTo(prompt.latest());

            run(arrivals, clock);
            CallArrival recovered = arrivals.arrivalOf(clock.nanoTime());
            assertThat(recovered.earliest()).isEqualTo(recovered.latest());

            arrivals.look();
            clock.sleep(Duration.ofMillis(1));
            long began = clock.nanoTime();
            catalog.catchUp();
            run(arrivals, clock);
            arrivals.look();
            assertThat(arrivals.arrivalOf(began).earliest())
                .as("after a wait for the catalog")
                .isEqualTo(recovered.latest());
          }
        });
  }

  @Test
  void aNodeThatKeepsPausingDoesNotDateCallsBackEverFurther() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Clock clock = cluster.clock();
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          try (var arrivals = new ArrivalClock(catalog, clock)) {
            run(arrivals, clock);
            arrivals.look();
            long first = arrivals.arrivalOf(clock.nanoTime()).latest();
            for (int turn = 1; turn <= 25; turn++) {
              clock.sleep(Duration.ofMillis(300));
              arrivals.turn();
              arrivals.look();
              clock.sleep(Duration.ofMillis(1));
              assertThat(arrivals.arrivalOf(clock.nanoTime()).earliest() >= first)
                  .as("after %d turns", turn)
                  .isEqualTo(turn > 20);
            }
          }
        });
  }

  /** For two seconds, without a pause. */
  private static void run(ArrivalClock arrivals, Clock clock) throws InterruptedException {
    for (int tick = 0; tick < 40; tick++) {
      clock.sleep(ArrivalClock.TICK);
      arrivals.turn();
    }
  }
}
