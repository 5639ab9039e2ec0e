package io.cutcheck.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.Tick;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class SimulatedClusterTest {
  @Test
  void aSeedRepeatsItsHistoryAndAnotherGivesAnother() {
    assertThat(history(1)).hasSize(30).isEqualTo(history(1)).isNotEqualTo(history(2));
  }

  @Test
  void aWaitEndsAtItsVirtualLimitOrWithItsResult() {
    SimulatedCluster.play(
        0,
        cluster -> {
          var queue = new LinkedBlockingQueue<String>();
          Clock clock = cluster.clock();
          cluster
              .clients()
              .once(
                  "late",
                  () -> {
                    clock.sleep(Duration.ofHours(3));
                    queue.add("here");
                  });
          assertThat(clock.<String>await(Duration.ofHours(2), queue::poll)).isNull();
          assertThat(clock.since(0)).hasHours(2);
          assertThat(clock.<String>await(Duration.ofHours(2), queue::poll)).isEqualTo("here");
          assertThat(clock.since(0)).hasHours(3);
        });
  }

  @Test
  void aPausedNodeLosesItsSessionAndJoinsAgain() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode a = cluster.start("a", "");
          SimulatedNode b = cluster.start("b", "");
          Member before = b.peers().self();
          b.pause();
          cluster.clock().sleep(Duration.ofSeconds(10));
          assertThat(a.peers().find("b")).isEmpty();
          b.resume();
          cluster.clock().sleep(Duration.ofSeconds(1));
          assertThat(a.peers().find("b")).isPresent().get().isNotEqualTo(before);
        });
  }

  @Test
  void aBugInABackgroundTaskFailsTheHistory() {
    SimulatedCluster.Scenario planted =
        cluster -> {
          cluster.start("a", "").tasks().once("task", () -> List.of().getFirst());
          cluster.clock().sleep(Duration.ofSeconds(1));
        };
    assertThatThrownBy(() -> SimulatedCluster.play(7, planted)).hasMessageContaining("-Dseed=7");
  }

  @Test
  void aLateCommandFailsAndIsCarriedOutAndHeardOfLater() {
    SimulatedCluster.play(
        0,
        cluster -> {
          SimulatedNode a = cluster.start("a", "");
          SimulatedNode b = cluster.start("b", "");
          var heardAt = new ArrayList<Long>();
          b.catalog().watch(Key.EMPTY, () -> heardAt.add(b.catalog().position()));
          cluster.keepers().delayCommands(1);
          assertThatThrownBy(() -> a.call(() -> a.catalog().execute(new Tick(7))))
              .isInstanceOf(Unavailable.class);
          assertThat(cluster.keepers().catalog().inspect(ClusterState::clock)).isZero();
          cluster.clock().sleep(Duration.ofSeconds(31));
          assertThat(cluster.keepers().catalog().inspect(ClusterState::clock)).isEqualTo(7);
          assertThat(heardAt).contains(cluster.keepers().catalog().position());
        });
  }

  /** Three nodes call each other, and note who was served when. */
  private static List<String> history(long seed) {
    var served = new ArrayList<String>();
    SimulatedCluster.play(
        seed,
        cluster -> {
          for (String id : List.of("a", "b", "c")) {
            SimulatedNode node = cluster.start(id, "");
            node.serve(
                List.of(
                    PeerEndpoint.post(
                        "/peer/note/{from}",
                        call ->
                            served.add(
                                call.name("from")
                                    + " to "
                                    + id
                                    + " at "
                                    + cluster.clock().now()))));
          }
          cluster.clock().sleep(Duration.ofSeconds(1));
          for (SimulatedNode node : cluster.nodes()) {
            for (int i = 0; i < 10; i++) {
              node.peers()
                  .tell(
                      node.peers().all().get(cluster.random().nextInt(node.peers().all().size())),
                      "/peer/note/" + node.id());
            }
          }
          cluster.clock().sleep(Duration.ofSeconds(1));
        });
    return served;
  }
}
