package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Repair, clean-up, retention and recovery, each on many seeded histories in virtual time. */
@Tag("long")
@Tag("sliced")
@Isolated
class StoreSimulationTest {
  private static final Duration FORTNIGHT = Duration.ofDays(14);

  @ParameterizedTest
  @EnumSource
  void throughAnyFaultsEachRunEndsWholeAndNothingElseIsLeft(Medium medium) {
    SimulatedCluster.playMany(
        medium == Medium.DISKS ? 1000 : 400,
        cluster -> {
          try (var stores =
              new SimulatedStores(cluster, medium, cluster.random().nextInt(3, 6), FORTNIGHT)) {
            List<RunClient> runs = clients(cluster, stores);
            List<Future<Void>> work = startWork(cluster, runs);
            // One disk at most is lost or damaged, since nothing here waits for repair.
            injectFault(cluster, stores, runs, true);
            for (int i = 0; i < 3; i++) {
              injectFault(cluster, stores, runs, false);
            }
            awaitAll(work);
            cluster.clock().sleep(settling(medium));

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

  @ParameterizedTest
  @EnumSource
  void nothingIsLostWhenTheCatalogGoesBackInTimeOrIsLost(Medium medium) {
    SimulatedCluster.playMany(
        medium == Medium.DISKS ? 500 : 200,
        cluster -> {
          try (var stores =
              new SimulatedStores(cluster, medium, cluster.random().nextInt(3, 6), FORTNIGHT)) {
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
            cluster.clock().sleep(settling(medium));

            for (RunClient run : runs) {
              run.assertReadable();
              run.assertTidy();
            }
          }
        });
  }

  /** The store is late, slow and wrong all along, also while the catalog is lost and rebuilt. */
  @Test
  void aMisleadingBucketCostsOnlyTimeEvenInARebuild() {
    SimulatedCluster.playMany(
        60,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.BUCKET, 3, FORTNIGHT)) {
            SimulatedBucket bucket = stores.bucket().orElseThrow();
            bucket.setMisleading(true);
            List<RunClient> runs = clients(cluster, stores);
            long backup = cluster.random().nextInt(3) == 0 ? 0 : cluster.zooKeeper().backUp();
            List<Future<Void>> work = startWork(cluster, runs);
            injectFault(cluster, stores, runs, false);
            awaitAll(work);
            cluster.clock().sleep(Duration.ofSeconds(60));
            cluster.zooKeeper().restore(backup);
            pause(cluster, cluster.random().nextBoolean() ? 5000 : 700_000);
            while (!rebuilds(stores)) {
              pause(cluster, 5000);
            }
            bucket.setMisleading(false);
            cluster.clock().sleep(Duration.ofSeconds(60));
            for (RunClient run : runs.stream().filter(RunClient::isStored).toList()) {
              if (!run.wasPublishedInPeace()) {
                run.computeAgainIfLost();
              }
              run.assertReadable();
            }
          }
        });
  }

  private static boolean rebuilds(SimulatedStores stores) throws InterruptedException {
    try {
      return stores.rebuild().failures() == 0;
    } catch (IOException refused) {
      return false;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunIsKeptForItsRetentionTimeAndThenRemoved(Medium medium) {
    Duration retention = Duration.ofSeconds(100);
    SimulatedCluster.playMany(
        medium == Medium.DISKS ? 500 : 200,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 4, retention)) {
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

            cluster.clock().sleep(settling(medium));
            assertThat(run.entry().exists()).isFalse();
            if (stores.bucket().orElse(null) instanceof SimulatedBucket bucket) {
              assertThat(bucket.contentsOf("run")).isEmpty();
              return;
            }
            for (SimulatedNode node : cluster.nodes()) {
              assertThat(stores.filesOnDisk(node, "run")).isEmpty();
              assertThat(stores.diskOf(node).setAside().runs()).isEmpty();
            }
          }
        });
  }

  /** As when two workers review one run, and the first has removed it (seed 11569 above). */
  @Test
  void aLateCollectionLeavesNoManifestOnANodeThatHasNothingOfTheRun() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 4, FORTNIGHT)) {
            var run = new RunClient(cluster, stores, "run");
            run.upload();
            cluster.clock().sleep(settling(Medium.DISKS));
            run.assertTidy();

            List<String> replicas = run.entry().record().replicas();
            SimulatedNode other =
                cluster.nodes().stream()
                    .filter(node -> !replicas.contains(node.id()))
                    .findFirst()
                    .orElseThrow();
            var collector = new GarbageCollector(other.catalog(), stores.diskOf(other), other.id());
            other.call(
                () -> {
                  collector.collect("run", false);
                  return null;
                });
            cluster.clock().sleep(Duration.ofMinutes(20));
            run.assertTidy();
          }
        });
  }

  @Test
  void drainedNodesMayAllBeDestroyedAsSoonAsTheyAreTold() {
    SimulatedCluster.playMany(
        300,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 7, FORTNIGHT)) {
            List<RunClient> runs = clients(cluster, stores);
            List<Future<Void>> work = startWork(cluster, runs);
            pause(cluster, cluster.random().nextBoolean() ? 100 : 20_000);
            Set<String> leaving = Set.of("n3", "n4", "n5", "n6");
            cluster.node("n0").catalog().draining().update(_ -> leaving);
            if (cluster.random().nextBoolean()) {
              injectFault(cluster, stores, runs, false);
            }
            while (!DrainStatus.read(cluster.node("n0").catalog(), cluster.node("n0").peers())
                .mayGo()) {
              pause(cluster, 200);
            }
            for (String node : new TreeSet<>(leaving)) {
              cluster.node(node).kill();
            }
            awaitAll(work);

            for (RunClient run : runs) {
              run.assertReadable();
              if (run.isStored()) {
                assertThat(run.entry().record().replicas()).isSubsetOf("n0", "n1", "n2");
              }
            }
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aPinThatARestoreHasLostComesBackAndOneThatWasTakenOffDoesNot(Medium medium) {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, FORTNIGHT)) {
            var run = new RunClient(cluster, stores, "run");
            run.upload();
            for (boolean pinned : List.of(true, false)) {
              long backup = cluster.zooKeeper().backUp();
              run.pin(pinned);
              cluster.zooKeeper().restore(backup);
              cluster.clock().sleep(settling(medium));
              stores.rebuild();
              assertThat(run.entry().record().annotations().pinned()).isEqualTo(pinned);
            }
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void whatARebuildHasRestoredSurvivesLosingTheCatalogAtOnce(Medium medium) {
    SimulatedCluster.playMany(
        20,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 4, FORTNIGHT)) {
            var run = new RunClient(cluster, stores, "run");
            run.upload();
            long backup = cluster.zooKeeper().backUp();
            run.publish();
            run.pin(true);
            cluster.clock().sleep(Duration.ofSeconds(1));
            cluster.zooKeeper().restore(backup);
            cluster.clock().sleep(settling(medium));
            assertThat(stores.rebuild().problems()).isEmpty();

            cluster.zooKeeper().restore(0);
            cluster.clock().sleep(Duration.ofSeconds(5));
            assertThat(stores.rebuild().problems()).isEmpty();

            assertThat(run.entry().record().annotations().pinned()).isTrue();
            run.assertReadable();
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void whatOnlyABackupHadIsInTheManifestsWhenTheRebuildReturns(
      Medium medium, @TempDir Path folder) {
    SimulatedCluster.playMany(
        10,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, FORTNIGHT)) {
            var run = new RunClient(cluster, stores, "run");
            run.upload();
            long unpinned = cluster.zooKeeper().backUp();
            // A node that has no store writes no manifest.
            Catalog catalog = cluster.start("storeless", "").catalog();
            RunEntry entry = run.entry();
            catalog.catchUp();
            RunRecord pinned = entry.record().with(entry.record().annotations().withPinned(true));
            assertThat(catalog.change(entry).put(pinned).commit()).isTrue();
            var backup = new ByteArrayOutputStream();
            CatalogBackup.write(catalog, backup);
            cluster.zooKeeper().restore(unpinned);
            stores.wipe("storeless");
            stores.start("storeless");
            stores.awaitReady();

            Path file = Files.write(folder.resolve("backup"), backup.toByteArray());
            assertThat(stores.rebuild(Optional.of(CatalogBackup.open(file))).problems()).isEmpty();
            cluster.zooKeeper().restore(0);
            cluster.clock().sleep(Duration.ofSeconds(5));
            stores.rebuild();

            assertThat(run.entry().record().annotations().pinned()).isTrue();
          }
        });
  }

  @Test
  void aManifestThatIsSetAsideDoesNotReplaceAnEarlierOneWithOtherPins() {
    SimulatedCluster.playMany(
        5,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 3, FORTNIGHT)) {
            var run = new RunClient(cluster, stores, "run");
            run.upload();
            for (List<Boolean> lostPins : List.of(List.of(true, false), List.of(true))) {
              long backup = cluster.zooKeeper().backUp();
              for (boolean pinned : lostPins) {
                run.pin(pinned);
              }
              cluster.zooKeeper().restore(backup);
              cluster.clock().sleep(settling(Medium.DISKS));
            }

            assertThat(stores.diskOf(stores.anyNode()).setAside().manifests("run")).hasSize(2);
          }
        });
  }

  /**
   * A bucket is swept every ten minutes, and what is younger than five is left for the next time.
   */
  private static Duration settling(Medium medium) {
    return Duration.ofSeconds(medium == Medium.DISKS ? 150 : 1250);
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
  static void injectFault(
      SimulatedCluster cluster, SimulatedStores stores, List<RunClient> runs, boolean ofADisk)
      throws IOException, InterruptedException {
    pause(cluster, cluster.random().nextBoolean() ? 200 : 10_000);
    stores.bucket().ifPresent(bucket -> bucket.setFaulty(cluster.random().nextBoolean()));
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
    stores.bucket().ifPresent(bucket -> bucket.setFaulty(false));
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
