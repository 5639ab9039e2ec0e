package io.cutcheck.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ArrivalClockTest {
  private final AtomicLong position = new AtomicLong(1);

  @Test
  void onlyACallThatMayHaveWaitedIsDatedBack() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Clock clock = cluster.clock();
          try (var arrivals = new ArrivalClock(position::get, position::get, clock)) {
            run(arrivals, clock);
            position.set(2);
            assertThat(arrivals.arrivalOf(clock.nanoTime())).isEqualTo(Call.at(2));

            arrivals.turn();
            clock.sleep(Duration.ofMillis(300));
            position.set(3);
            arrivals.turn();
            clock.sleep(Duration.ofMillis(1));
            assertThat(arrivals.arrivalOf(clock.nanoTime()))
                .as("after a pause")
                .isEqualTo(Call.between(2, 3));

            run(arrivals, clock);
            position.set(4);
            assertThat(arrivals.arrivalOf(clock.nanoTime())).isEqualTo(Call.at(4));

            arrivals.turn();
            clock.sleep(Duration.ofMillis(1));
            long began = clock.nanoTime();
            position.set(5);
            run(arrivals, clock);
            assertThat(arrivals.arrivalOf(began))
                .as("after a wait for the catalog")
                .isEqualTo(Call.between(4, 5));
          }
        });
  }

  @Test
  void aNodeThatKeepsPausingDoesNotDateCallsBackEverFurther() {
    SimulatedCluster.play(
        0,
        cluster -> {
          Clock clock = cluster.clock();
          try (var arrivals = new ArrivalClock(position::get, position::get, clock)) {
            run(arrivals, clock);
            for (int turn = 1; turn <= 25; turn++) {
              clock.sleep(Duration.ofMillis(300));
              position.incrementAndGet();
              arrivals.turn();
              clock.sleep(Duration.ofMillis(1));
              assertThat(arrivals.arrivalOf(clock.nanoTime()).sentAt())
                  .as("after %d turns", turn)
                  .isEqualTo(1 + Math.max(0, turn - 20));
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
