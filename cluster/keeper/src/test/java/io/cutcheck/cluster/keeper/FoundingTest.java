package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may begin a cluster's history, and when. */
@Isolated
class FoundingTest {
  private static final Ledger.Append WRITE = new Ledger.Append("a", 0);

  @ParameterizedTest
  @CsvSource({"4, DISKS, false", "4, BUCKET, false", "4, DISKS, true", "1, BUCKET, true"})
  void blankNodesServeNothingUntilInit(int nodes, Home home, boolean bySeats) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, nodes, home, Set.of());
          log.bySeats = bySeats;
          log.startAll();
          cluster.clock().sleep(Duration.ofMinutes(1));
          for (String node : log.nodes) {
            assertThat(log.asksForInit(node)).isTrue();
            assertThat(log.asksForRebuild(node)).isFalse();
            assertThatThrownBy(() -> log.execute(node, WRITE)).hasMessageContaining("cluster init");
            assertThatThrownBy(() -> log.read(node, new Ledger.All()))
                .hasMessageContaining("cluster init");
            assertThatThrownBy(() -> backUp(log, node)).hasMessageContaining("cluster init");
          }
          assertThatThrownBy(() -> log.rebuild("n0", true, Optional.empty()))
              .isInstanceOf(RebuildRefused.class)
              .hasMessageContaining("cluster init");
          assertThat(log.arbiter.head()).isEqualTo(Arbiter.Versioned.ABSENT);

          assertThat(log.init(log.nodes.getLast())).isTrue();
          log.execute(log.nodes.getLast(), WRITE);
          assertThat(log.init("n0")).isFalse();
          assertThat(log.read("n0", new Ledger.All())).hasSize(1);
        });
  }

  @Test
  void anInitThatIsRepeatedAtAnyNodeStillSaysThatItHasFoundedTheCluster() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, 4, Home.DISKS, Set.of());
          log.startAll();
          cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(log.init("n0", 77)).isTrue();
          log.kill(log.arbiter.leader().orElseThrow());
          log.startAll();
          log.awaitWhole();

          assertThat(log.init("n3", 77)).isTrue();
          assertThat(log.init("n3", 78)).isFalse();
        });
  }

  private static Void backUp(SimulatedLog log, String node) throws Exception {
    return log.cluster
        .node(node)
        .call(
            () -> {
              log.service(node).backup(new ByteArrayOutputStream());
              return null;
            });
  }

  @Test
  void aNodeByItselfIsFoundedByAWriteAndByNothingLess() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, 1, Home.DISKS, Set.of());
          log.startAll();
          assertThat(log.execute("n0", new Ledger.Peek())).isEqualTo(Ledger.Entry.NONE);
          assertThatThrownBy(() -> backUp(log, "n0")).hasMessageContaining("nothing to back up");
          assertThat(log.arbiter.head()).isEqualTo(Arbiter.Versioned.ABSENT);
          log.execute("n0", WRITE);
          assertThat(log.init("n0")).isFalse();
        });
  }

  @Test
  void initWaitsForMostKeepers() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, 3, Home.DISKS, Set.of());
          cluster.zooKeeper().configureServers(3);
          log.start("n0");
          Future<Boolean> init = cluster.clients().submit(() -> log.init("n0"));
          cluster.clock().sleep(Duration.ofMinutes(1));
          assertThat(log.arbiter.head()).isEqualTo(Arbiter.Versioned.ABSENT);

          log.start("n1");
          assertThat(init.get()).isTrue();
          log.execute("n1", WRITE);
          log.start("n2");
          log.awaitWhole();
          assertThat(log.read("n2", new Ledger.All())).hasSize(1);
        });
  }

  @Test
  void anotherNewClustersClaimThatComesLateDoesNotTakeTheBucket() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, 3, Home.BUCKET_THAT_IGNORES_CONDITIONS, Set.of());
          log.found();
          log.execute("n0", WRITE);
          byte[] claim = ByteBuffer.allocate(2 * Long.BYTES).putLong(7).putLong(7).array();
          assertThat(log.bucket.objects().put("generations/000001", claim)).isNotNull();

          log.execute("n1", new Ledger.Append("b", 0));
          assertThat(log.read("n2", new Ledger.All())).hasSize(2);
          assertThat(log.bucket.objects().get("generations/000001")).isNotEqualTo(claim);
        });
  }

  @Test
  void initsAtOnceFoundOneCluster() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          var log = new SimulatedLog(cluster, 4, Home.DISKS, Set.of());
          log.startAll();
          int founders = 0;
          for (Future<Boolean> init :
              log.nodes.stream().map(at -> cluster.clients().submit(() -> log.init(at))).toList()) {
            founders += init.get() ? 1 : 0;
          }
          assertThat(founders).isOne();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void initIsRefusedForAsLongAsAMemberHasAnotherClustersData(boolean onlyRuns) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          var log = new SimulatedLog(cluster, 4, Home.DISKS, Set.of());
          if (onlyRuns) {
            log.storeIds.put("n3", List.of("other"));
          } else {
            log.found();
            log.awaitWhole();
            for (String keeper : log.keepers()) {
              log.kill(keeper);
              log.setDisk(keeper, log.blankDisk());
            }
            log.arbiter.rollBack(Arbiter.Versioned.ABSENT);
          }
          log.startAll();
          cluster.clock().sleep(Duration.ofSeconds(20));
          for (String node : log.nodes) {
            assertThatThrownBy(() -> log.init(node)).isInstanceOf(InitRefused.class);
            assertThat(log.service(node).whyNotReady()).isPresent();
          }

          log.kill("n3");
          assertThat(log.init("n0")).isTrue();
          log.execute("n0", WRITE);
        });
  }
}
