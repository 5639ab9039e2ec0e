package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.repair.DrainStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Who loses its place among a file's replicas, who doesn't, and when a file counts as lost. */
@Isolated
class RepairTest {
  private static final StoreSettings FULL =
      new StoreSettings(3, FORTNIGHT, Duration.ofSeconds(10), Long.MAX_VALUE);

  private interface Scenario {
    void play(
        SimulatedCluster cluster, SimulatedStores stores, RunClient run, List<String> replicas)
        throws Exception;
  }

  @Test
  void aNodeWithBadLinksEvictsNobody() {
    play(
        6,
        (cluster, stores, run, replicas) -> {
          SimulatedNode outsider = outsiders(cluster, replicas).getFirst();
          replicas.forEach(id -> cluster.network().cut(outsider.id(), id));
          missOn(outsider, stores, run);
          stores.sleep(120);
          assertThat(run.logsFile().replicas()).isEqualTo(replicas);
          assertThat(stores.lacking()).isEmpty();
        });
  }

  @Test
  void aReplicaThatIsSilentToASecondNodeTooIsReplaced() {
    play(
        6,
        (cluster, stores, run, replicas) -> {
          cluster.nodes().forEach(node -> cluster.network().cut(node.id(), replicas.getLast()));
          Files.write(
              stores.folderOf(replicas.getFirst()).resolve(run.logsFile().name()), new byte[1]);
          stores.sleep(120);
          assertThat(run.logsFile().replicas()).hasSize(3).doesNotContain(replicas.getLast());
        });
  }

  @Test
  void silentReplicasThatHaveTheOnlyCopiesStayAndNothingIsLost() {
    play(
        6,
        (cluster, stores, run, replicas) -> {
          for (String silent : replicas.subList(1, 3)) {
            cluster.nodes().forEach(node -> cluster.network().cut(node.id(), silent));
          }
          Files.delete(stores.folderOf(replicas.getFirst()).resolve(run.logsFile().name()));
          stores.sleep(600);
          assertThat(run.logsFile().replicas()).isEqualTo(replicas);
          assertThat(stores.lacking()).containsExactly("run");
          cluster.network().heal();
          stores.sleep(90);
          stores.assertTidy(3);
        });
  }

  @Test
  void aReplicaWhoseDiskIsFullIsReplacedOnItsOwnWord() {
    play(
        6,
        (_, stores, run, replicas) -> {
          String full = replicas.getLast();
          stores.wipe(full);
          stores.start(full, "", full, FULL);
          stores.sleep(5);
          assertThat(run.logsFile().replicas()).hasSize(3).doesNotContain(full);
        });
  }

  @Test
  void fullDisksRefuseAnUploadAndKeepNothingOfIt() {
    play(
        3,
        (cluster, stores, run, _) -> {
          stores.start("n1", "", "n1", FULL);
          stores.start("n2", "", "n2", FULL);
          stores.awaitReady();
          SimulatedNode node = cluster.node("n0");
          assertThatThrownBy(
                  () -> node.call(() -> new RunClient(cluster, stores, "more").uploadOn(node)))
              .isInstanceOf(Unavailable.class)
              .hasMessageContaining("disk is full");
          stores.sleep(20);
          run.assertReadable();
          stores.assertTidy(3);
        });
  }

  @Test
  void aNodeThatRestartsKeepsItsPlaceAndThoseThatAreGoneDoNot() {
    play(
        6,
        (cluster, stores, run, replicas) -> {
          cluster.node(replicas.getFirst()).leave();
          stores.sleep(8);
          assertThat(stores.lacking()).containsExactly("run");
          stores.start(replicas.getFirst());
          stores.sleep(30);
          assertThat(run.logsFile().replicas()).isEqualTo(replicas);

          cluster.node(replicas.get(1)).kill();
          cluster.node(replicas.get(2)).kill();
          stores.sleep(22);
          stores.assertTidy(3);
        });
  }

  @Test
  void noMomentPassesForHealthyWhileAReplicaIsAway() {
    play(
        3,
        (cluster, stores, _, replicas) -> {
          cluster.node(replicas.getFirst()).leave();
          List<SimulatedNode> rest = outsiders(cluster, replicas.subList(0, 1));
          while (rest.stream().anyMatch(node -> node.peers().all().size() == 3)) {
            cluster.clock().sleep(Duration.ofMillis(1));
          }
          for (int i = 0; i < 3000; i++) {
            assertThat(rest.stream().map(node -> stores.of(node).status()))
                .anyMatch(status -> status.counting() || !status.underReplicated().isEmpty());
            cluster.clock().sleep(Duration.ofMillis(i < 1000 ? 1 : 50));
          }
        });
  }

  @Test
  void theRestartOfOneNodeOfThreeCostsNoCallForEachFile() {
    play(
        3,
        (cluster, stores, _, _) -> {
          for (int i = 0; i < 100; i++) {
            stores.upload("run" + i);
          }
          stores.sleep(5);
          var looks = new AtomicInteger();
          stores.intercept(
              new InterceptedCatalog.Interceptor() {
                @Override
                public Object afterRead(Object answer) {
                  looks.addAndGet(answer instanceof StoreView view && view.file() != null ? 1 : 0);
                  return answer;
                }
              });
          cluster.node("n1").kill();
          stores.sleep(120);
          assertThat(stores.lacking()).hasSize(101);
          assertThat(looks).hasValue(0);
          stores.start("n1");
          stores.sleep(2);
          stores.assertTidy(3);
          assertThat(looks).hasValue(0);
        });
  }

  @Test
  void aNodeThatHasCaughtUpHasAllThatItLostOrMissed() {
    play(
        3,
        (cluster, stores, _, _) -> {
          cluster.node("n1").kill();
          stores.upload("while-it-is-a-member");
          stores.sleep(10);
          stores.upload("afterwards").publish();
          stores.wipe("n1");
          stores.start("n1");
          stores.awaitCaughtUp("n1");
          for (FileRow file : stores.files()) {
            assertThat(stores.hasSound("n1", file)).as(file.name()).isTrue();
          }
        });
  }

  @Test
  void soHasOneOfALargeCluster() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        51,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          stores.sleep(2);
          String node = run.logsFile().replicas().getFirst();
          stores.wipe(node);
          stores.start(node);
          stores.awaitCaughtUp(node);
          assertThat(cluster.node(node).peers().isLarge()).isTrue();
          assertThat(stores.hasSound(node, run.logsFile())).isTrue();
        });
  }

  @Test
  void soHasOneThatLacksOnlyTheLastOfManyFiles() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          FileRow last = stores.upload("z").logsFile();
          stores.sleep(2);
          var rows = new ArrayList<FileRow>();
          byte[] content = {1};
          for (int i = 0; i < 10_500; i++) {
            String name =
                FileName.create("run" + i / 20, Sha256.of(content), 1, cluster.random()).toString();
            rows.add(new FileRow(name, Sha256.of(content), last.replicas()));
            for (String node : last.replicas()) {
              Path copy = stores.folderOf(node).resolve(name);
              Files.createDirectories(copy.getParent());
              Files.write(copy, content);
            }
          }
          stores
              .catalog()
              .commit(
                  tx -> {
                    rows.forEach(row -> FileTable.put(tx, row));
                    return null;
                  });
          Files.delete(stores.folderOf("n1").resolve(last.name()));
          stores.start("n1");
          stores.awaitCaughtUp("n1");
          assertThat(stores.hasSound("n1", last)).isTrue();
        });
  }

  @Test
  void aBusyRunThatIsUploadedAgainAndAgainGetsItsThirdCopiesAsSoonAsAny() {
    play(
        5,
        (cluster, stores, run, replicas) -> {
          for (int i = 0; i < 200; i++) {
            run.publish();
          }
          var busy = new AtomicBoolean(true);
          for (boolean uploads : List.of(true, false)) {
            cluster
                .clients()
                .once(
                    "a client",
                    () -> {
                      while (busy.get()) {
                        if (uploads) {
                          run.tryUpload(stores.anyNode());
                        } else {
                          run.tryPublish(stores.anyNode());
                        }
                        cluster.clock().sleep(Duration.ofMillis(uploads ? 1000 : 150));
                      }
                    });
          }
          cluster
              .network()
              .chargeTransfers((_, _, _) -> cluster.clock().sleep(Duration.ofMillis(200)));
          cluster.node(replicas.getLast()).kill();
          stores.sleep(35);
          assertThat(stores.files())
              .noneMatch(file -> file.replicas().contains(replicas.getLast()));
          busy.set(false);
          stores.sleep(30);
          run.assertReadable();
          stores.assertTidy(3);
        });
  }

  @Test
  void aReportIsStoredThoughTheReplicasOfItsLogsCannotReachEachOther() {
    play(
        5,
        (cluster, _, run, replicas) -> {
          replicas.forEach(from -> replicas.forEach(to -> cluster.network().cut(from, to)));
          assertThat(run.tryPublish(cluster.node(replicas.getFirst()))).isTrue();
        });
  }

  @Test
  void aReportOfWhichNoCopyIsLeftIsComputedAgainAndLogsOnlyMuchLater() {
    play(
        4,
        (cluster, stores, run, replicas) -> {
          String check = run.publish();
          stores.sleep(20); // A writer that is no replica has a fourth copy until then.
          stores.assertTidy(3);
          for (String node : replicas) {
            Files.write(
                stores.folderOf(node).resolve(run.check(check).report().file()), new byte[1]);
          }
          stores.sleep(25);
          assertThat(run.check(check).report()).isNull();
          assertThat(run.check(check).hasJob()).isTrue();

          for (String node : replicas) {
            Files.write(stores.folderOf(node).resolve(run.logsFile().name()), new byte[1]);
          }
          stores.sleep(280);
          assertThat(run.logsFile().replicas()).isEqualTo(replicas);
          stores.sleep(120);
          assertThat(run.row().orElseThrow().isLost()).isTrue();
          assertThat(stores.lacking()).isEmpty();
          run.upload();
          assertThat(run.row().orElseThrow().isLost()).isFalse();
        });
  }

  @Test
  void aCopyThatHasMovedStaysUntilItsSuccessorsHaveIt() {
    play(
        6,
        (cluster, stores, run, replicas) -> {
          stores.drain(replicas.toArray(String[]::new));
          while (!stores.catalog().read(new DrainStatus.Read()).mayGo()) {
            cluster.clock().sleep(Duration.ofMillis(10));
          }
          FileRow moved = run.logsFile();
          for (String node : moved.replicas()) {
            Files.delete(stores.folderOf(node).resolve(moved.name()));
          }
          stores.sleep(60);
          run.assertReadable();
          stores.assertTidy(3);
        });
  }

  @Test
  void aRepeatedUploadPutsLostCopiesBack() {
    play(
        5,
        (cluster, stores, run, replicas) -> {
          FileRow file = run.logsFile();
          for (String node : replicas) {
            Files.write(stores.folderOf(node).resolve(file.name()), new byte[RunClient.BYTES]);
          }
          assertThat(run.tryUpload(outsiders(cluster, replicas).getFirst())).isTrue();
          int sound = 0;
          for (String node : run.logsFile().replicas()) {
            sound += stores.hasSound(node, file) ? 1 : 0;
          }
          assertThat(sound).isGreaterThan(1);
          stores.sleep(40);
          stores.assertTidy(3);
        });
  }

  @Test
  void logsWaitForReplicasThatAreAwayUntilTheyAreDrained() {
    play(
        6,
        (cluster, stores, run, replicas) -> {
          for (String node : replicas) {
            cluster.node(node).kill();
          }
          cluster.clock().sleep(Duration.ofMinutes(30));
          assertThat(run.logsFile().replicas()).isEqualTo(replicas);
          assertThat(stores.lacking()).containsExactly("run");
          stores.drain(replicas.toArray(String[]::new));
          stores.sleep(120);
          assertThat(run.row().orElseThrow().isLost()).isTrue();
          assertThat(stores.catalog().read(new DrainStatus.Read()).mayGo()).isTrue();
        });
  }

  /** Has the node try to read the logs, which makes it look at their copies. */
  private static void missOn(SimulatedNode node, SimulatedStores stores, RunClient run) {
    FileSlice logs = run.row().orElseThrow().logs();
    assertThatThrownBy(() -> node.call(() -> stores.of(node).read(logs, Files::size)))
        .isInstanceOf(Unavailable.class);
  }

  private static List<SimulatedNode> outsiders(SimulatedCluster cluster, List<String> replicas) {
    return cluster.nodes().stream().filter(node -> !replicas.contains(node.id())).toList();
  }

  private static void play(int nodes, Scenario scenario) {
    SimulatedStores.play(
        5,
        Medium.DISKS,
        nodes,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          stores.sleep(2);
          scenario.play(cluster, stores, run, run.logsFile().replicas());
        });
  }
}
