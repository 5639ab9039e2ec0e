package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow leader steps down, and slowness that is not the leader's own unseats nobody for long. */
@Isolated
class SlowLeaderTest {
  private static SimulatedLog founded(SimulatedCluster cluster, Home home) throws Exception {
    var log = new SimulatedLog(cluster, 4, home, Set.of());
    log.found();
    log.awaitWhole();
    cluster.clock().sleep(Duration.ofSeconds(12));
    return log;
  }

  /** It runs for 4 ms at a time, and so misses no ping. */
  private static void starve(SimulatedLog log, String node, IntSupplier pauseMillis) {
    SimulatedCluster cluster = log.cluster;
    cluster
        .clients()
        .repeat(
            "starving " + node,
            Duration.ofMillis(4),
            () -> {
              log.arbiter.ping(node);
              cluster.node(node).pause();
              try {
                cluster.clock().sleep(Duration.ofMillis(pauseMillis.getAsInt()));
              } finally {
                cluster.node(node).resume();
              }
            });
  }

  /** Who has led, in turn, while a client wrote. */
  private static List<String> leadersDuring(SimulatedLog log, Duration time) throws Exception {
    Clock clock = log.cluster.clock();
    var leaders = new ArrayList<>(List.of(log.arbiter.leader().orElseThrow()));
    log.cluster
        .clients()
        .repeat(
            "watching",
            Duration.ofMillis(50),
            () ->
                log.arbiter
                    .leader()
                    .filter(now -> !now.equals(leaders.getLast()))
                    .ifPresent(leaders::add));
    long start = clock.nanoTime();
    for (int i = 0; !clock.hasElapsed(time, start); i++) {
      try {
        log.execute("n3", new Ledger.Append("e" + i, 0));
      } catch (Unavailable e) {
        clock.sleep(Duration.ofMillis(200));
      }
      clock.sleep(Duration.ofMillis(200));
    }
    return List.copyOf(leaders);
  }

  @ParameterizedTest
  @EnumSource(names = {"DISKS", "BUCKET"})
  void aLeaderWithATwentiethOfACoreGivesWayOnce(Home home) {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          SimulatedLog log = founded(cluster, home);
          String slow = log.arbiter.leader().orElseThrow();
          starve(log, slow, () -> 96);

          assertThat(leadersDuring(log, Duration.ofSeconds(6))).hasSize(2);
          assertThat(leadersDuring(log, Duration.ofSeconds(70))).doesNotContain(slow);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"DISKS", "BUCKET"})
  void whereEveryMachineIsStarvedTheLeaderStays(Home home) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, home);
          log.nodes.forEach(node -> starve(log, node, () -> cluster.random().nextInt(200)));

          assertThat(leadersDuring(log, Duration.ofSeconds(120))).hasSize(1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderWhosePutsHangGivesWayUnlessEverybodysDo(boolean forAll) {
    SimulatedCluster.playMany(
        4,
        cluster -> {
          SimulatedLog log = founded(cluster, Home.BUCKET);

          String first = log.arbiter.leader().orElseThrow();
          log.withHungPuts.addAll(forAll ? log.nodes : List.of(first));
          cluster.clients().once("writing", () -> log.execute("n3", new Ledger.Append("e", 0)));
          cluster.clock().sleep(Duration.ofSeconds(6));
          assertThat(log.arbiter.leader().orElseThrow().equals(first)).isEqualTo(forAll);
        });
  }

  /** The worst case: it is the load of leading that makes a keeper slow. */
  @Test
  void whereWhoeverLeadsIsSlowEachKeeperHasOneTurn() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          SimulatedLog log = founded(cluster, Home.BUCKET);
          cluster
              .clients()
              .repeat(
                  "slowing the leader",
                  Duration.ofMillis(100),
                  () -> {
                    log.bucketDelays.clear();
                    log.arbiter
                        .leader()
                        .ifPresent(leader -> log.bucketDelays.put(leader, Duration.ofSeconds(1)));
                  });

          assertThat(leadersDuring(log, Duration.ofMinutes(9))).hasSize(3);
        });
  }
}
