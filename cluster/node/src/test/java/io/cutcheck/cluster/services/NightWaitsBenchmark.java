package io.cutcheck.cluster.services;

import static io.cutcheck.cluster.services.SimulatedNight.PAYMENTS;
import static io.cutcheck.cluster.services.SimulatedNight.PAYMENTS_QUESTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * What a fault adds to the longest wait for a report, on twelve simulated nodes at 70% of their
 * full rate. It prints the seconds of each history, and fails if any is over the bar.
 *
 * <p>The build does not run it, since about one history in thirty still misses that bar (see
 * journal/waits.md). Name it with {@code -Dtest}.
 */
@Isolated
class NightWaitsBenchmark {
  private static final int NODES = 12;
  private static final int STORED_RUNS = 240;
  private static final int HISTORIES = 5;
  private static final Duration BETWEEN_UPLOADS = Duration.ofMillis(1600);
  private static final Duration UNDISTURBED = Duration.ofMinutes(2);
  private static final Duration COUNTED_BEFORE = Duration.ofSeconds(30);
  private static final Duration COUNTED_AFTER = Duration.ofMinutes(2);
  private static final Duration ELECTION = Duration.ofSeconds(5);
  private static final Duration MOST_ADDED = Duration.ofSeconds(10);

  private interface Fault {
    void inject(SimulatedCluster cluster, SimulatedNight night) throws Exception;
  }

  @Test
  void aNodeIsDestroyed() {
    assertAddsLittle("a node", (cluster, _) -> cluster.node("n3").pause());
  }

  @Test
  void theLeaderIsDestroyed() {
    assertAddsLittle(
        "the leader",
        (cluster, _) -> {
          cluster.node("n0").pause();
          cluster.zooKeeper().elect("n1");
          cluster.keepers().stallUntil(cluster.clock().nanoTime() + ELECTION.toNanos());
        });
  }

  @Test
  void allNodesAreRestartedInTurn() {
    assertAddsLittle(
        "a rolling restart",
        (_, night) -> {
          for (int i = 0; i < NODES; i++) {
            night.restart("n" + i);
          }
        });
  }

  private static void assertAddsLittle(String title, Fault fault) {
    List<Duration> added = new ArrayList<>();
    SimulatedCluster.playMany(HISTORIES, cluster -> added.add(addedBy(fault, cluster)));
    System.out.println(
        title + ": " + added.stream().map(t -> t.toMillis() / 100 / 10.0).sorted().toList());
    assertThat(added).allMatch(time -> time.compareTo(MOST_ADDED) < 0);
  }

  private static Duration addedBy(Fault fault, SimulatedCluster cluster) throws Exception {
    Clock clock = cluster.clock();
    try (var night = new SimulatedNight(cluster, NODES, PAYMENTS, PAYMENTS_QUESTIONS)) {
      cluster.zooKeeper().elect("n0");
      night.store(STORED_RUNS);
      long start = clock.nanoTime();
      Future<Void> load = night.uploadEvery(BETWEEN_UPLOADS);
      clock.sleep(UNDISTURBED);
      long countedFrom = clock.nanoTime();
      clock.sleep(COUNTED_BEFORE);
      fault.inject(cluster, night);
      clock.sleep(COUNTED_AFTER);
      Duration disturbed = night.longestWait(countedFrom, clock.nanoTime());
      load.cancel(true);
      return disturbed.minus(night.longestWait(start, countedFrom));
    }
  }
}
