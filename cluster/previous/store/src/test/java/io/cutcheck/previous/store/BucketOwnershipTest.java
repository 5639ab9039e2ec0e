package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Two clusters, which share no ZooKeeper, are given the same bucket. */
@Isolated
class BucketOwnershipTest {
  private static final Duration FORTNIGHT = Duration.ofDays(14);
  private static final Duration A_MINUTE = Duration.ofMinutes(1);

  @Test
  void aSecondClusterCannotTakeTheBucketOfALiveOneEvenWhileThatHasNoZooKeeper() {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          try (var first = new SimulatedStores(cluster, Medium.BUCKET, 5, FORTNIGHT);
              var second = secondOn(cluster.another(), first, Duration.ofSeconds(20))) {
            var run = new RunClient(cluster, first, "run");
            run.upload();
            cluster.node("n0").kill();
            first.start("n0");
            cluster.zooKeeper().setDown(cluster.random().nextBoolean());
            cluster.clock().sleep(Duration.ofSeconds(cluster.random().nextInt(60)));

            assertThatThrownBy(second::rebuild).hasMessageContaining("another cluster is using");
            assertThatThrownBy(() -> bind(second))
                .hasMessageContaining("another cluster is using")
                .hasMessageNotContaining("cluster rebuild");
            cluster.zooKeeper().setDown(false);
            cluster.clock().sleep(A_MINUTE.multipliedBy(2));
            run.assertReadable();
          }
        });
  }

  @Test
  void aClusterThatWasSilentAndIsDisplacedAcknowledgesNothingThatItsSuccessorLacks() {
    SimulatedCluster.playMany(
        50,
        cluster -> {
          SimulatedCluster other = cluster.another();
          try (var first = new SimulatedStores(cluster, Medium.BUCKET, 3, FORTNIGHT);
              var second = secondOn(other, first, FORTNIGHT)) {
            var runs = new ArrayList<RunClient>();
            var uploads = new ArrayList<Future<Boolean>>();
            for (int i = 0; i < 20; i++) {
              runs.add(new RunClient(cluster, first, "run" + i));
              uploads.add(cluster.clients().submit(runs.getLast()::tryUpload));
              cluster.clock().sleep(Duration.ofMillis(20));
            }
            cluster.nodes().forEach(SimulatedNode::pause);
            assertThat(second.rebuild().problems()).isEmpty();
            cluster.nodes().forEach(SimulatedNode::resume);
            for (Future<Boolean> upload : uploads) {
              upload.get();
            }

            for (RunClient run : runs.stream().filter(RunClient::isStored).toList()) {
              other.node("n0").catalog().catchUp();
              assertThat(other.node("n0").catalog().runs().read(run.name()).exists())
                  .as("%s, which was acknowledged, in the successor's catalog", run.name())
                  .isTrue();
            }
            assertThat(new RunClient(cluster, first, "later").tryUpload()).isFalse();
          }
        });
  }

  @Test
  void aDisplacedClusterSaysSoAndDeletesNothingUntilItTakesTheBucketBack() {
    SimulatedCluster.playMany(
        10,
        cluster -> {
          SimulatedCluster other = cluster.another();
          try (var first = new SimulatedStores(cluster, Medium.BUCKET, 3, A_MINUTE);
              var second = secondOn(other, first, FORTNIGHT)) {
            new RunClient(cluster, first, "expiring").upload();
            cluster.clock().sleep(Duration.ofSeconds(5));
            cluster.nodes().forEach(SimulatedNode::pause);
            second.rebuild();
            var successors = new RunClient(other, second, "successors");
            successors.upload();
            successors.pin(true);
            cluster.nodes().forEach(SimulatedNode::resume);
            cluster.clock().sleep(A_MINUTE.multipliedBy(10));

            assertThat(first.bucket().orElseThrow().contentsOf("expiring")).isNotEmpty();
            successors.assertReadable();
            assertThatThrownBy(() -> bind(first)).hasMessageContaining("has taken over");
            assertThatThrownBy(first::rebuild).hasMessageContaining("another cluster is using");

            for (SimulatedNode node : other.nodes()) {
              node.kill();
            }
            assertThat(first.rebuild().problems()).isEmpty();
            new RunClient(cluster, first, "later").upload();
            assertThat(new RunClient(cluster, first, "successors").entry().exists()).isTrue();
          }
        });
  }

  private static SimulatedStores secondOn(
      SimulatedCluster cluster, SimulatedStores first, Duration retention)
      throws IOException, InterruptedException {
    return new SimulatedStores(cluster, first.bucket().orElseThrow(), 1, retention);
  }

  private static void bind(SimulatedStores stores) throws IOException {
    stores.of(stores.anyNode()).bind();
  }
}
