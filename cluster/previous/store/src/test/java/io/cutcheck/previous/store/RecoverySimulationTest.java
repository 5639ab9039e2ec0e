package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.Replays;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Clients make every kind of call while nodes, the network and the store fail. Then the catalog is
 * lost, or goes back or forth to any state that it has had, and is rebuilt; and all that again.
 */
@Tag("long")
@Isolated
class RecoverySimulationTest {
  private static final int ROUNDS = 3;
  private static final Duration LATEST_REQUEST = Duration.ofSeconds(30);

  @ParameterizedTest
  @EnumSource
  void eachRebuildGivesBackExactlyWhatWasAcknowledged(Medium medium) {
    SimulatedCluster.playMany(30, cluster -> play(cluster, medium));
  }

  @ParameterizedTest
  @EnumSource
  void aVerdictReachesItsManifestThoughTheCatalogsReplyIsLost(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          var runs = new ArrayList<RunClient>();
          for (int i = 0; i < 6; i++) {
            runs.add(history.upload("run" + i));
          }
          history.sleep(20);
          history.cluster().zooKeeper().loseReplies(0.5);
          for (RunClient run : runs) {
            run.publish();
          }
          history.cluster().zooKeeper().loseReplies(0);
          history.sleep(10);

          history.loseCatalog();
          history.rebuild();

          for (RunClient run : runs) {
            run.assertReadable();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void untilThenEachRunIsRefusedOrAsItWasAcknowledged(Medium medium) {
    SimulatedCluster.playMany(
        8,
        cluster -> {
          int nodes = cluster.random().nextInt(3, 6);
          try (var stores = new SimulatedStores(cluster, medium, nodes, Histories.FORTNIGHT)) {
            var history = new Histories(cluster, stores);
            List<RunClient> runs =
                IntStream.range(0, 4)
                    .mapToObj(i -> new RunClient(cluster, stores, "run" + i))
                    .toList();
            var backups = new ArrayList<Long>();
            for (int round = 0; round < ROUNDS; round++) {
              SimulatedNode absent = stores.anyNode();
              for (int call = 0; call < 24; call++) {
                backups.add(history.backUp());
                anyCall(cluster, runs.get(cluster.random().nextInt(runs.size())));
                if (call == 12) {
                  absent.kill();
                }
              }
              stores.start(absent.id());
              stores.awaitReady();
              assertThat(refused(history, runs)).as("in a sound cluster").isEmpty();
              history.restore(
                  backups.get(backups.size() - 1 - cluster.random().nextInt(30) % backups.size()));
              stores.awaitReady();
              pause(cluster, cluster.random().nextBoolean() ? 1 : 90_000);
              List<RunClient> refused = refused(history, runs);
              for (RunClient run : runs) {
                if (!refused.contains(run)) {
                  run.computeAgainIfLost();
                  run.assertAsAcknowledged();
                }
              }
              history.rebuild();
              for (RunClient run : runs) {
                run.computeAgainIfLost();
              }
              assertThat(refused(history, runs)).as("after the rebuild").isEmpty();
            }
          }
        });
  }

  /** Disks are compared in the middle of calls, and of faults. */
  @ParameterizedTest
  @EnumSource
  void aSoundClusterMissesNothing(Medium medium) {
    SimulatedCluster.playMany(
        3,
        cluster -> {
          int nodes = cluster.random().nextInt(3, 6);
          try (var stores = new SimulatedStores(cluster, medium, nodes, Histories.FORTNIGHT)) {
            var history = new Histories(cluster, stores);
            List<RunClient> runs =
                IntStream.range(0, 3)
                    .mapToObj(i -> new RunClient(cluster, stores, "run" + i))
                    .toList();
            for (int round = 0; round < ROUNDS; round++) {
              var work = new ArrayList<>(startClients(cluster, runs));
              work.add(
                  cluster
                      .clients()
                      .submit(
                          () -> {
                            for (int election = 0; election < 20; election++) {
                              cluster.zooKeeper().replaceTree(history.backUp());
                              pause(cluster, 3000);
                            }
                            return null;
                          }));
              StoreSimulationTest.injectFault(cluster, stores, runs, false);
              for (Future<Void> client : work) {
                client.get();
              }
              stores.awaitReady();
              assertThat(refused(history, runs)).isEmpty();
            }
          }
        });
  }

  private static List<RunClient> refused(Histories history, List<RunClient> runs)
      throws IOException {
    var refused = new ArrayList<RunClient>();
    for (RunClient run : runs) {
      try {
        history.catalog().missing().requireWholeRun(run.name());
      } catch (Unavailable e) {
        assertThat(e).hasMessageContaining("cluster rebuild");
        refused.add(run);
      }
    }
    return refused;
  }

  @Test
  void aSeedGivesTheSameHistoryInAnotherJvm(@TempDir Path folder) throws Exception {
    assertThat(Replays.inAnotherJvm(OnBothMedia.class, 2, folder))
        .isEqualTo(Replays.here(OnBothMedia.class, 2));
  }

  /** A history on disks, and then one in a bucket. */
  private static final class OnBothMedia implements SimulatedCluster.Scenario {
    @Override
    public void play(SimulatedCluster cluster) throws Exception {
      for (Medium medium : Medium.values()) {
        RecoverySimulationTest.play(cluster.another(), medium);
      }
    }
  }

  private static void play(SimulatedCluster cluster, Medium medium) throws Exception {
    int nodes = cluster.random().nextInt(3, 6);
    try (var stores = new SimulatedStores(cluster, medium, nodes, Histories.FORTNIGHT)) {
      var history = new Histories(cluster, stores);
      List<RunClient> runs =
          IntStream.range(0, 3).mapToObj(i -> new RunClient(cluster, stores, "run" + i)).toList();
      var backups = new ArrayList<>(List.of(0L));
      for (int round = 0; round < ROUNDS; round++) {
        playRound(history, runs, backups);
      }
      history.sleep(medium == Medium.DISKS ? 700 : 1250);
      for (RunClient run : runs) {
        run.assertAsAcknowledged();
        run.assertTidy();
      }
    }
  }

  private static void playRound(Histories history, List<RunClient> runs, List<Long> backups)
      throws Exception {
    SimulatedCluster cluster = history.cluster();
    List<Future<Void>> work = startClients(cluster, runs);
    pause(cluster, 5000);
    backups.add(history.backUp());
    StoreSimulationTest.injectFault(cluster, history.stores(), runs, false);
    backups.add(history.backUp());
    // It misses the last calls, and returns only after the catalog has gone.
    SimulatedNode absent = history.stores().anyNode();
    absent.kill();
    for (Future<Void> client : work) {
      client.get();
    }

    cluster.zooKeeper().restore(backups.get(cluster.random().nextInt(backups.size())));
    history.stores().start(absent.id());
    long restoredAt = cluster.clock().nanoTime();
    history.sleep(3);
    pause(cluster, cluster.random().nextBoolean() ? 10_000 : 90_000);

    assertThat(rebuild(history, restoredAt).problems()).isEmpty();

    history.stores().awaitReady();
    for (RunClient run : runs) {
      run.computeAgainIfLost();
      run.assertAsAcknowledged();
    }
  }

  private static List<Future<Void>> startClients(SimulatedCluster cluster, List<RunClient> runs) {
    var work = new ArrayList<Future<Void>>();
    for (RunClient run : runs) {
      work.add(
          cluster
              .clients()
              .submit(
                  () -> {
                    for (int i = 0; i < 8; i++) {
                      anyCall(cluster, run);
                      pause(cluster, cluster.random().nextBoolean() ? 50 : 8000);
                    }
                    return null;
                  }));
    }
    return work;
  }

  /** While requests of the former catalog may still land, they may pass for a rival's. */
  private static RebuildReport rebuild(Histories history, long restoredAtNanos)
      throws IOException, InterruptedException {
    while (history.stores().bucket().isPresent()
        && !history.cluster().clock().hasElapsed(LATEST_REQUEST, restoredAtNanos)) {
      try {
        return history.stores().rebuild();
      } catch (ForeignCatalog refused) {
        history.sleep(1);
      }
    }
    return history.stores().rebuild();
  }

  private static void anyCall(SimulatedCluster cluster, RunClient run) throws InterruptedException {
    switch (run.isStored() ? cluster.random().nextInt(8) : 0) {
      case 0, 1 -> {
        run.step();
        if (run.hasVerdict() && cluster.random().nextBoolean()) {
          run.awaitManifest(); // From now on it must come back as it is.
        }
      }
      case 2 -> run.delete();
      case 3 -> run.pin(cluster.random().nextBoolean());
      case 4 -> run.ask();
      case 5 -> run.uploadAgainTo("other");
      case 6 -> run.leave("other");
      default ->
          run.tag(Map.of("key" + cluster.random().nextInt(2), "" + cluster.random().nextInt(3)));
    }
  }

  private static void pause(SimulatedCluster cluster, int mostMillis) throws InterruptedException {
    cluster.clock().sleep(Duration.ofMillis(cluster.random().nextInt(mostMillis)));
  }
}
