package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repair, clean-up, retention and recovery, each on many seeded histories in virtual time. */
class StoreSimulationTest {
  private static final Duration FORTNIGHT = Duration.ofDays(14);
  private static final Duration SETTLING = Duration.ofSeconds(150);

  @Test
  void throughAnyFaultsEachRunEndsWithThreeWholeCopiesAndNothingElseIsLeft() {
    SimulatedCluster.playMany(
        1000,
        cluster -> {
          try (var stores =
              new SimulatedStores(cluster, cluster.random().nextInt(3, 6), FORTNIGHT)) {
            List<RunClient> runs = clients(cluster, stores);
            List<Future<Void>> work = startWork(cluster, runs);
            // One disk at most is lost or damaged, since nothing here waits for repair.
            injectFault(cluster, stores, runs, true);
            for (int i = 0; i < 3; i++) {
              injectFault(cluster, stores, runs, false);
            }
            awaitAll(work);
            cluster.clock().sleep(SETTLING);

            for (RunClient run : runs) {
              run.assertReadable();
              run.assertTidy();
            }
            for (SimulatedNode node : cluster.nodes()) {
              assertThat(stores.of(node).status().setAside())
                  .as("set aside on %s", node.id())
                  .isZero();
              assertThat(stores.of(node).status().underReplicated()).isEmpty();
            }
          }
        });
  }

  @Test
  void nothingIsLostWhenTheCatalogGoesBackInTimeOrIsLost() {
    SimulatedCluster.playMany(
        500,
        cluster -> {
          try (var stores =
              new SimulatedStores(cluster, cluster.random().nextInt(3, 6), FORTNIGHT)) {
            List<RunClient> runs = clients(cluster, stores);
            runs.getFirst().upload();
            runs.getLast().upload();
            runs.getLast().delete();
            // The backup is taken in the middle of these uploads and verdicts.
            List<Future<Void>> work =
                runs.stream()
                    .map(
                        run ->
                            cluster
                                .clients()
                                .<Void>submit(
                                    () -> {
                                      if (!run.isStored()) {
                                        run.upload();
                                      }
                                      run.publish();
                                      return null;
                                    }))
                    .toList();
            pause(cluster, 300);
            long backup = cluster.random().nextInt(3) == 0 ? 0 : cluster.zooKeeper().backUp();
            awaitAll(work);
            cluster
                .clock()
                .sleep(Duration.ofSeconds(1)); // Verdicts reach the manifests in the background.

            cluster.zooKeeper().restore(backup);
            for (SimulatedNode node : cluster.nodes()) {
              if (cluster.random().nextBoolean()) {
                stores.start(node.id());
              }
            }
            cluster.clock().sleep(Duration.ofSeconds(2));
            pause(cluster, 90_000);
            assertThat(stores.rebuild().problems()).isEmpty();
            stores.awaitReady();
            cluster.clock().sleep(SETTLING);

            for (RunClient run : runs) {
              run.assertReadable();
              run.assertTidy();
            }
          }
        });
  }

  @Test
  void aRunIsKeptForItsRetentionTimeAndThenRemoved() {
    Duration retention = Duration.ofSeconds(100);
    SimulatedCluster.playMany(
        500,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, 4, retention)) {
            var run = new RunClient(cluster, stores, "run");
            pause(cluster, 20_000);
            long uploadedAt = cluster.clock().nanoTime();
            run.upload();
            run.publish();
            injectFault(cluster, stores, List.of(run), false);
            cluster
                .clock()
                .sleep(retention.minusSeconds(1).minus(cluster.clock().since(uploadedAt)));
            run.assertReadable();

            cluster.clock().sleep(SETTLING);
            assertThat(run.entry().exists()).isFalse();
            for (SimulatedNode node : cluster.nodes()) {
              assertThat(stores.filesOnDisk(node, "run")).isEmpty();
              assertThat(stores.of(node).folders().setAside().runs()).isEmpty();
            }
          }
        });
  }

  private static List<RunClient> clients(SimulatedCluster cluster, SimulatedStores stores) {
    return IntStream.range(0, 3).mapToObj(i -> new RunClient(cluster, stores, "run" + i)).toList();
  }

  private static List<Future<Void>> startWork(SimulatedCluster cluster, List<RunClient> runs) {
    return runs.stream()
        .map(
            run ->
                cluster
                    .clients()
                    .<Void>submit(
                        () -> {
                          for (int i = 0; i < 8; i++) {
                            run.step();
                            pause(cluster, cluster.random().nextBoolean() ? 50 : 20_000);
                          }
                          return null;
                        }))
        .toList();
  }

  /** Waits a while, breaks something, and mends it after up to 30 s. */
  private static void injectFault(
      SimulatedCluster cluster, SimulatedStores stores, List<RunClient> runs, boolean ofADisk)
      throws IOException, InterruptedException {
    pause(cluster, cluster.random().nextBoolean() ? 200 : 10_000);
    SimulatedNode node = stores.anyNode();
    switch (cluster.random().nextInt(ofADisk ? 2 : 6) + (ofADisk ? 0 : 2)) {
      case 0 -> {
        node.kill();
        stores.wipe(node.id());
      }
      case 1 -> {
        for (RunClient run : runs) {
          stores.damage(node, run.name());
        }
      }
      case 2 -> node.kill();
      case 3 -> node.pause();
      case 4 ->
          cluster
              .nodes()
              .forEach(_ -> cluster.network().cut(stores.anyNode().id(), stores.anyNode().id()));
      case 5 -> cluster.network().loseMessages(0.2);
      case 6 -> cluster.zooKeeper().loseReplies(0.3);
      default -> cluster.zooKeeper().setDown(true);
    }
    pause(cluster, 30_000);
    cluster.network().heal();
    cluster.zooKeeper().loseReplies(0);
    cluster.zooKeeper().setDown(false);
    if (node.isKilled()) {
      stores.start(node.id());
    } else {
      node.resume();
    }
  }

  private static void pause(SimulatedCluster cluster, int mostMillis) throws InterruptedException {
    cluster.clock().sleep(Duration.ofMillis(cluster.random().nextInt(mostMillis)));
  }

  private static void awaitAll(List<Future<Void>> work)
      throws InterruptedException, ExecutionException {
    for (Future<Void> client : work) {
      client.get();
    }
  }
}
