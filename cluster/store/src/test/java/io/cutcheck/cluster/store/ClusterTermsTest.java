package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No single node's flags undo what others have promised, and an operator can still change them. */
@Isolated
class ClusterTermsTest {
  private static final Duration LONG = Duration.ofDays(90);
  private static final Duration SHORT = Duration.ofSeconds(30);
  private static final Duration AMPLE = Duration.ofMinutes(5);

  private interface Scenario {
    void play(SimulatedCluster cluster, SimulatedStores stores, RunClient run) throws Exception;
  }

  @ParameterizedTest
  @EnumSource
  void aNodeWithAShorterRetentionDeletesNothingEvenWhileItIsAlone(Medium medium) {
    play(
        medium,
        (cluster, stores, run) -> {
          start(cluster, stores, "n0", 3, SHORT);
          cluster.clock().sleep(AMPLE);
          run.assertReadable();

          cluster.node("n1").kill();
          cluster.node("n2").kill();
          start(cluster, stores, "n0", 3, SHORT);
          cluster.clock().sleep(AMPLE);
          assertThat(run.row().isPresent()).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void restartingAllNodesShortensItThoughOneHasGoneForGood(Medium medium) {
    play(
        medium,
        (cluster, stores, run) -> {
          start(cluster, stores, "n3", 3, LONG);
          cluster.node("n3").kill();
          for (String id : List.of("n0", "n1", "n2")) {
            run.assertReadable();
            start(cluster, stores, id, 3, SHORT);
            cluster.clock().sleep(AMPLE);
          }
          assertThat(run.row().isPresent()).isFalse();
        });
  }

  @Test
  void threeNodesDoNotShortenItForFourThatAreOnlyDown() {
    play(
        Medium.BUCKET,
        (cluster, stores, run) -> {
          cluster.keepers().recordMembersOf(cluster.zooKeeper());
          List<String> workers = List.of("n3", "n4", "n5", "n6");
          for (String id : workers) {
            start(cluster, stores, id, 3, LONG);
          }
          for (String id : workers) {
            cluster.node(id).kill();
          }
          for (String id : List.of("n0", "n1", "n2")) {
            start(cluster, stores, id, 3, SHORT);
            cluster.clock().sleep(AMPLE);
          }
          assertThat(run.row().isPresent()).isTrue();

          start(cluster, stores, "n3", 3, SHORT);
          start(cluster, stores, "n4", 3, SHORT);
          cluster.clock().sleep(AMPLE);
          assertThat(run.row().isPresent()).isFalse();
        });
  }

  /** A promise names only five. The session of the sixth outlasts the others' restart. */
  @Test
  void fiveNodesLowerNothingForASixthThatIsOnlyRestarting() {
    play(
        Medium.DISKS,
        (cluster, stores, run) -> {
          cluster.keepers().recordMembersOf(cluster.zooKeeper());
          for (String id : List.of("n3", "n4", "n5")) {
            start(cluster, stores, id, 3, LONG);
          }
          stores.sleep(60);
          cluster.node("n5").kill();
          for (String id : List.of("n0", "n1", "n2", "n3", "n4")) {
            stores.start(id, "", id, new StoreSettings(1, SHORT, Duration.ofSeconds(10), 0));
          }
          stores.sleep(40);
          assertThat(run.row()).isPresent();
          assertThat(replicasOfANewRun(cluster, stores, "later")).hasSize(3);

          start(cluster, stores, "n5", 1, SHORT);
          stores.sleep(20);
          assertThat(run.row()).isEmpty();
        });
  }

  @Test
  void aNodeThatIsAloneSaysSoBeforeItReadsARun() {
    play(
        Medium.DISKS,
        (cluster, stores, _) -> {
          RunStore store = stores.of(cluster.node("n0"));
          cluster.node("n1").kill();
          cluster.clock().sleep(SHORT);
          store.requireReplicas();
          cluster.node("n2").kill();
          cluster.clock().sleep(SHORT);
          assertThatIOException()
              .isThrownBy(store::requireReplicas)
              .withMessageContaining("--copies 1");
        });
  }

  @Test
  void aNodeWithFewerCopiesStoresAsManyAsTheOthersUntilTheyAgree() {
    play(
        Medium.DISKS,
        (cluster, stores, _) -> {
          start(cluster, stores, "n0", 1, LONG);
          assertThat(replicasOfANewRun(cluster, stores, "first")).hasSize(3);

          start(cluster, stores, "n1", 1, LONG);
          start(cluster, stores, "n2", 1, LONG);
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(replicasOfANewRun(cluster, stores, "second")).hasSize(1);

          start(cluster, stores, "n3", 3, LONG);
          cluster.clock().sleep(AMPLE);
          assertThat(new RunClient(cluster, stores, "second").logsFile().replicas()).hasSize(3);
        });
  }

  @Test
  void oneNodeThatAsksForTooManyCopiesStopsNoUploadsButTwoAreMeant() {
    play(
        Medium.DISKS,
        (cluster, stores, _) -> {
          start(cluster, stores, "n3", 5, LONG);
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(replicasOfANewRun(cluster, stores, "first")).hasSize(4);
          assertThat(stores.of(cluster.node("n3")).copies()).isEqualTo(4);
          cluster.node("n3").kill();
          cluster.node("n2").kill();
          cluster.clock().sleep(Duration.ofSeconds(20));
          assertThat(replicasOfANewRun(cluster, stores, "second")).hasSize(2);
          start(cluster, stores, "n2", 5, LONG);
          assertThat(stores.of(cluster.node("n2")).copies()).isEqualTo(5);
        });
  }

  @Test
  void norBeforeTheOthersHaveHadACatalogToRecordTheirFlagsIn() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        0,
        LONG,
        (cluster, stores) -> {
          for (String id : List.of("n1", "n2")) {
            stores.open(id, "", id, new StoreSettings(3, LONG, Duration.ofSeconds(10), 0));
          }
          start(cluster, stores, "n0", 1, SHORT);
          assertThat(replicasOfANewRun(cluster, stores, "run")).hasSize(3);
          assertThat(stores.catalog().inspect(ClusterState::retention)).contains(LONG);
        });
  }

  @Test
  void aRefusalNamesTheNodeThatHasPromisedMoreCopiesAndTheWayOutWorks() {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 0, LONG)) {
            var one = new StoreSettings(1, LONG, Duration.ofSeconds(10), 0);
            stores.start("n0", "", "host", one);
            stores.start("n1", "", "host", new StoreSettings(3, LONG, one.repairAfter(), 0));
            stores.awaitReady();
            cluster.node("n1").kill();
            cluster.clock().sleep(AMPLE);
            SimulatedNode node = cluster.node("n0");
            assertThatThrownBy(
                    () -> node.call(() -> new RunClient(cluster, stores, "run").uploadOn(node)))
                .hasMessageContaining("n1 promised --copies 3");

            stores.wipe("n1");
            stores.start("n1", "", "host", one);
            stores.awaitReady();
            cluster.node("n1").kill();
            cluster.clock().sleep(AMPLE);
            assertThat(replicasOfANewRun(cluster, stores, "run")).containsExactly("n0");
          }
        });
  }

  private static List<String> replicasOfANewRun(
      SimulatedCluster cluster, SimulatedStores stores, String name) throws Exception {
    var run = new RunClient(cluster, stores, name);
    assertThat(run.tryUpload(cluster.node("n0"))).isTrue();
    return run.logsFile().replicas();
  }

  @ParameterizedTest
  @EnumSource
  void passingRunsGoEarlyOnlyOnceEveryNodeSaysSo(Medium medium) {
    play(
        medium,
        (cluster, stores, _) -> {
          for (int node = 0; node < 3; node++) {
            String id = "n" + node;
            stores.start(id, "", id, new StoreSettings(3, LONG, SHORT, Duration.ofSeconds(10), 0));
            cluster.clock().sleep(AMPLE);
            assertThat(stores.catalogOf(cluster.node(id)).read(new DropsPassedRuns()))
                .isEqualTo(node == 2);
          }
        });
  }

  /** Whether they have a shorter retention than others. */
  public record DropsPassedRuns() implements Query<Boolean> {
    @Override
    public Boolean read(Rows rows) {
      return ClusterState.passedRetention(rows).isPresent();
    }
  }

  private static void start(
      SimulatedCluster cluster, SimulatedStores stores, String id, int copies, Duration retention)
      throws Exception {
    stores.start(id, "", id, new StoreSettings(copies, retention, Duration.ofSeconds(10), 0));
    while (!stores.isReady(cluster.node(id))) {
      cluster.clock().sleep(Duration.ofSeconds(1));
    }
  }

  private static void play(Medium medium, Scenario scenario) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, LONG)) {
            var run = new RunClient(cluster, stores, "run");
            run.upload();
            run.publish();
            scenario.play(cluster, stores, run);
          }
        });
  }
}
