package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keepers replace a leader that is gone before its session ends, and no leader that is not. */
@Isolated
class SilentLeaderTest {
  private static SimulatedLog settled(SimulatedCluster cluster) throws Exception {
    var log = new SimulatedLog(cluster, 4, Home.DISKS, Set.of());
    log.found();
    log.awaitWhole();
    cluster.clock().sleep(Duration.ofSeconds(70));
    return log;
  }

  private static String followerIn(SimulatedLog log) {
    String leader = log.arbiter.leader().orElseThrow();
    return log.keepers().stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"true, 900", "false, 1900"})
  void aWriteWaitsLessThanTheLeadersSession(boolean killed, int mostMillis) {
    SimulatedCluster.playMany(
        10,
        cluster -> {
          SimulatedLog log = settled(cluster);
          String leader = log.arbiter.leader().orElseThrow();
          String caller = followerIn(log);
          if (killed) {
            log.kill(leader);
          } else {
            cluster.node(leader).pause();
          }
          long start = cluster.clock().nanoTime();
          log.execute(caller, new Ledger.Append("next", 0));
          assertThat(cluster.clock().since(start)).isLessThan(Duration.ofMillis(mostMillis));
        });
  }

  @Test
  void aLeaderStaysThatOnlyOneKeeperCannotReachOrThatPausesBriefly() {
    SimulatedCluster.playMany(
        10,
        cluster -> {
          SimulatedLog log = settled(cluster);
          String leader = log.arbiter.leader().orElseThrow();
          String follower = followerIn(log);
          var write =
              cluster.clients().submit(() -> log.execute(follower, new Ledger.Append("a", 0)));
          cluster.node(leader).pause();
          cluster.clock().sleep(Duration.ofMillis(900));
          cluster.node(leader).resume();
          write.get();
          assertThat(log.arbiter.leader()).contains(leader);

          cluster.network().cut(follower, leader);
          cluster.clients().submit(() -> log.execute(follower, new Ledger.Append("b", 0)));
          for (int look = 0; look < 200; look++) {
            cluster.clock().sleep(Duration.ofMillis(100));
            assertThat(log.arbiter.leader()).contains(leader);
          }
        });
  }
}
