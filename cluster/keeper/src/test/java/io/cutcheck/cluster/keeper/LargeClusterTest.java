package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.keeper.client.CircuitBreaker;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.peer.FanOut;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** From fifty members on, nodes spare the keepers. That must cost no safety, and end. */
@Isolated
class LargeClusterTest {
  private static final int NODES = 55;

  @Test
  void itServesAgainAfterAllKeepersWereDown() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          SimulatedLog log = founded(cluster);
          var before = log.read("n9", new Ledger.Last());
          for (String keeper : log.keepers()) {
            log.kill(keeper);
          }
          cluster.clock().sleep(Duration.ofSeconds(20));
          log.startAll();
          log.awaitWhole();
          assertThat(log.read("n9", new Ledger.Last())).isEqualTo(before);
        });
  }

  @Test
  void blankNodesAreStoppedByALatecomerThatHasOnlyBlocks() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          SimulatedLog log = founded(cluster);
          String holder = log.service("n0").status().holders().getFirst();
          for (String node : log.nodes) {
            log.kill(node);
          }
          log.arbiter.rollBack(Arbiter.Versioned.ABSENT);
          Files.delete(log.disk(holder).folder().resolve("heard"));
          cluster.clock().sleep(Duration.ofSeconds(10));
          for (String node : log.nodes) {
            if (!node.equals(holder)) {
              log.setDisk(node, log.blankDisk());
              log.start(node);
            }
          }
          log.await("the blank nodes wait", () -> log.asksForInit("n0"));
          log.start(holder);
          cluster.clock().sleep(Duration.ofSeconds(10));
          assertThat(log.asksForRebuild("n0")).isTrue();
        });
  }

  @Test
  void nodesLeaveAKeeperThatTheOthersFindSilentThoughItsSessionLives() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          SimulatedLog log = founded(cluster);
          String leader = log.service("n9").status().leader();
          String silent =
              log.keepers().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
          List<String> others = log.nodes.stream().filter(node -> !node.equals(silent)).toList();
          others.forEach(node -> cluster.network().cut(node, silent));

          long start = cluster.clock().nanoTime();
          var reads = new ArrayList<Future<?>>();
          for (String node : others) {
            reads.add(cluster.clients().submit(() -> log.read(node, new Ledger.Last())));
          }
          for (Future<?> read : reads) {
            read.get();
          }
          assertThat(cluster.clock().since(start)).isLessThan(Duration.ofSeconds(5));
        });
  }

  @Test
  void whereKeepersAreManyNoNodeCallsTheLeaderNorItsSuccessor() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          var log = new SimulatedLog(cluster, NODES, Home.DISKS, Set.of());
          log.keeperCount = 5;
          log.found();
          log.awaitWhole();
          List<String> others = log.nodes.subList(log.keeperCount, NODES);
          for (int deaths = 0; deaths < 2; deaths++) {
            cluster.clock().sleep(Duration.ofSeconds(25));
            String leader = log.arbiter.leader().orElseThrow();
            assertThat(
                    others.stream()
                        .map(node -> log.service(node).route().next().orElseThrow())
                        .distinct())
                .hasSize(4 - deaths)
                .doesNotContain(leader);
            log.execute(others.getFirst(), new Ledger.Append("after " + deaths, 0));
            log.kill(leader);
          }
        });
  }

  @Test
  void aNodeTriesEverLessOftenButNotDuringAnElection() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var breaker = new CircuitBreaker(cluster.clients());
          var tries = new ArrayList<Integer>();
          for (int tenths = 0; tenths < 1200; tenths++) {
            if (mayTry(breaker)) {
              tries.add(tenths);
              breaker.failed(new IOException("refused"));
            }
            cluster.clock().sleep(Duration.ofMillis(100));
          }
          assertThat(tries.get(49)).isEqualTo(49);
          assertThat(tries).hasSizeLessThan(70);
          assertThat(tries.getLast()).isGreaterThan(990);
          breaker.succeeded();
          assertThat(mayTry(breaker) && mayTry(breaker)).isTrue();
        });
  }

  @Test
  void aQuestionToManyWaitsForAnswersButPassesSilentNodes() {
    SimulatedCluster.playMany(
        1,
        cluster -> {
          var fanOut = new FanOut(cluster.clients());
          long start = cluster.clock().nanoTime();
          for (int answering = 0; answering < 1000; answering++) {
            fanOut.awaitTurn().run();
          }
          assertThat(cluster.clock().since(start)).isZero();
          for (int silent = 0; silent < 100; silent++) {
            fanOut.awaitTurn();
          }
          assertThat(cluster.clock().since(start))
              .isBetween(Duration.ofSeconds(4), Duration.ofSeconds(5));
        });
  }

  private static boolean mayTry(CircuitBreaker breaker) {
    try {
      breaker.requireTurn();
      return true;
    } catch (NotServing tooSoon) {
      return false;
    }
  }

  private static SimulatedLog founded(SimulatedCluster cluster) throws Exception {
    var log = new SimulatedLog(cluster, NODES, Home.DISKS, Set.of());
    log.found();
    log.execute("n0", new Ledger.Append("first", 0));
    log.awaitWhole();
    return log;
  }
}
