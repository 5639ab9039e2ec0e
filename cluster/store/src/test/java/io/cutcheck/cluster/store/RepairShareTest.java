package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.scratch.DiskActivity;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How fast lost copies come back, in virtual time. A busy node moves one run in two seconds. */
@Isolated
class RepairShareTest {
  private static final int NODES = 6;
  private static final int RUNS = 120;
  private static final int RUN_BYTES = RunClient.BYTES;
  private static final int BYTES_A_SECOND = RUN_BYTES / 2;

  /** A session's end and the grace for a restart, and a little for the copying. */
  private static final Duration UNTHROTTLED = Duration.ofSeconds(22);

  enum Load {
    IDLE,
    /** The nodes are checking, but each finds an idle core when it looks. */
    BUSY,
    NEVER_IDLE
  }

  @Test
  void anIdleClusterRepairsAtOnce() {
    play(
        Load.IDLE,
        (cluster, stores) -> {
          cluster.node("n1").kill();
          cluster.clock().sleep(UNTHROTTLED);
          assertThat(withFewerCopiesThan(3, cluster, stores)).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "NEVER_IDLE"})
  void aBusyClusterRepairsWithinItsShareAndStillFreesSpace(Load load) {
    play(
        load,
        (cluster, stores) -> {
          cluster.node("n1").kill();
          int lost = withFewerCopiesThan(3, cluster, stores).size();
          // Each copy is sent once and received once.
          var atFullShare =
              Duration.ofSeconds(2L * lost * RUN_BYTES / BYTES_A_SECOND / (NODES - 1));
          cluster.clock().sleep(UNTHROTTLED);
          List<String> left = withFewerCopiesThan(3, cluster, stores);
          assertThat(left).hasSizeGreaterThan(lost / 2);

          new RunClient(cluster, stores, left.getLast()).delete();
          cluster.clock().sleep(Duration.ofSeconds(2));
          for (SimulatedNode other : cluster.nodes()) {
            assertThat(other.isKilled() ? List.of() : stores.filesOnDisk(other, left.getLast()))
                .isEmpty();
          }

          cluster.clock().sleep(atFullShare.multipliedBy(2));
          assertThat(withFewerCopiesThan(3, cluster, stores)).isEmpty();
        });
  }

  /** No rate of bytes holds these files back, and a node that has just started is not yet busy. */
  @Test
  void smallFilesYieldToLateUploadsAndStillComeBack() {
    play(
        Load.IDLE,
        (cluster, stores) -> {
          cluster.nodes().forEach(node -> stores.of(node).slowRepairWhile(() -> true));
          cluster.node("n1").kill();
          int lost = withFewerCopiesThan(3, cluster, stores).size();
          while (withFewerCopiesThan(3, cluster, stores).size() == lost) {
            cluster.clock().sleep(Duration.ofMillis(100));
          }
          cluster.clock().sleep(Duration.ofMillis(500));
          assertThat(withFewerCopiesThan(3, cluster, stores)).hasSizeGreaterThan(lost / 3);
          cluster.clock().sleep(Duration.ofSeconds(10));
          assertThat(withFewerCopiesThan(3, cluster, stores)).isEmpty();
        });
  }

  @Test
  void repairYieldsToCoresThatAreNeverIdleAndStillEnds() {
    var took = new ArrayList<Duration>();
    for (Load load : List.of(Load.BUSY, Load.NEVER_IDLE)) {
      play(
          load,
          (cluster, stores) -> {
            long start = cluster.clock().nanoTime();
            cluster.node("n1").kill();
            while (!withFewerCopiesThan(3, cluster, stores).isEmpty()) {
              cluster.clock().sleep(Duration.ofSeconds(1));
            }
            took.add(cluster.clock().since(start));
          });
    }
    Duration withGaps =
        took.subList(0, took.size() / 2).stream().reduce(Duration.ZERO, Duration::plus);
    Duration without = took.stream().reduce(Duration.ZERO, Duration::plus).minus(withGaps);
    assertThat(without).isBetween(withGaps.multipliedBy(5).dividedBy(4), withGaps.multipliedBy(2));
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "NEVER_IDLE"})
  void aLastCopyWaitsNeitherForOtherRepairsNorForTheThrottle(Load load) {
    play(
        load,
        (cluster, stores) -> {
          cluster.node("n1").kill();
          cluster.clock().sleep(UNTHROTTLED);
          cluster.node("n2").kill();
          assertThat(withFewerCopiesThan(2, cluster, stores)).hasSizeGreaterThan(5);

          cluster.clock().sleep(Duration.ofSeconds(12));
          assertThat(withFewerCopiesThan(2, cluster, stores)).isEmpty();
          assertThat(withFewerCopiesThan(3, cluster, stores)).isNotEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "NEVER_IDLE"})
  void norDoesItWaitWhenItsOtherReplicaIsAMemberWithAnEmptyDisk(Load load) {
    play(
        load,
        (cluster, stores) -> {
          stores.wipe("n1");
          stores.start("n1");
          stores.of(cluster.node("n1")).limitRepair(BYTES_A_SECOND, () -> true, () -> false);
          cluster.clock().sleep(Duration.ofSeconds(3));
          cluster.node("n2").kill();
          assertThat(onOneDisk(cluster, stores)).hasSizeGreaterThan(5);
          cluster.clock().sleep(Duration.ofSeconds(12));
          assertThat(onOneDisk(cluster, stores)).isEmpty();
        });
  }

  @Test
  void norWhenBothOtherReplicasAre() {
    play(
        Load.BUSY,
        (cluster, stores) -> {
          cluster.node("n1").kill();
          cluster.node("n2").kill();
          for (String id : List.of("n1", "n2")) {
            stores.wipe(id);
            stores.start(id);
            stores.of(cluster.node(id)).limitRepair(BYTES_A_SECOND, () -> true, () -> false);
          }
          assertThat(onOneDisk(cluster, stores)).hasSizeGreaterThan(5);
          cluster.clock().sleep(Duration.ofSeconds(12));
          assertThat(onOneDisk(cluster, stores)).isEmpty();
        });
  }

  @Test
  void aNodeWhoseDiskHangsHoldsUpNoRepair() {
    play(
        Load.IDLE,
        (cluster, stores) -> {
          SimulatedNode hung = cluster.node("n3");
          DiskActivity disk = stores.of(hung).scratch().activity();
          cluster
              .network()
              .chargeTransfers(
                  (_, to, _) -> {
                    if (to.equals(hung)) {
                      hang(disk, cluster);
                    }
                  });
          cluster.node("n1").kill();
          cluster.clock().sleep(UNTHROTTLED.plusSeconds(20));
          assertThat(withFewerCopiesThan(3, cluster, stores)).isEmpty();
        });
  }

  private static void hang(DiskActivity disk, SimulatedCluster cluster)
      throws InterruptedException {
    try {
      disk.during(
          0,
          () -> {
            try {
              cluster.clock().sleep(Duration.ofHours(1));
              return null;
            } catch (InterruptedException killed) {
              throw new IOException(killed);
            }
          });
    } catch (IOException killed) {
      throw (InterruptedException) killed.getCause();
    }
  }

  private static List<String> onOneDisk(SimulatedCluster cluster, SimulatedStores stores) {
    return IntStream.range(0, RUNS)
        .mapToObj(i -> "run" + i)
        .filter(
            run ->
                cluster.nodes().stream()
                        .filter(
                            node ->
                                !node.isKilled()
                                    && Files.exists(
                                        stores.folderOf(node.id()).resolve("runs/" + run)))
                        .count()
                    < 2)
        .toList();
  }

  private interface Scenario {
    void play(SimulatedCluster cluster, SimulatedStores stores) throws Exception;
  }

  private static void play(Load load, Scenario scenario) {
    BooleanSupplier busy = () -> load != Load.IDLE;
    BooleanSupplier coresInUse = () -> load == Load.NEVER_IDLE;
    SimulatedCluster.playMany(
        10,
        cluster -> {
          try (var stores =
              new SimulatedStores(cluster, Medium.DISKS, NODES, Duration.ofDays(14))) {
            for (int i = 0; i < RUNS; i++) {
              var run = new RunClient(cluster, stores, "run" + i);
              assertThat(run.tryUpload(cluster.node("n" + i % NODES))).isTrue();
            }
            cluster.clock().sleep(Duration.ofSeconds(20));
            cluster
                .nodes()
                .forEach(node -> stores.of(node).limitRepair(BYTES_A_SECOND, busy, coresInUse));
            scenario.play(cluster, stores);
          }
        });
  }

  private static List<String> withFewerCopiesThan(
      int copies, SimulatedCluster cluster, SimulatedStores stores) {
    return stores.files().stream()
        .filter(
            file ->
                file.replicas().stream().filter(id -> !cluster.node(id).isKilled()).count()
                    < copies)
        .map(file -> FileName.parse(file.name()).run())
        .toList();
  }
}
