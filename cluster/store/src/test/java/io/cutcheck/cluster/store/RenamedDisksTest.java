package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.repair.LoseFile;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.cleanup.RemovalPage;
import io.cutcheck.cluster.store.disk.ForgottenFiles;
import io.cutcheck.cluster.store.disk.SetAsideFolder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that lie on nodes which their files' rows do not name. */
@Isolated
class RenamedDisksTest {
  private static final Duration RETENTION = Duration.ofMinutes(1);

  /** 3.0 may have set them aside already. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRunComesBackUnderNewNames(boolean setAside) {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        6,
        RETENTION,
        (cluster, stores) -> {
          var runs = new ArrayList<RunClient>();
          for (int i = 0; i < 12; i++) {
            runs.add(stores.upload("r" + i));
            runs.getLast().publish();
            runs.getLast().pin();
          }
          stores.sleep(5);
          List<String> old = stopAll(cluster);
          for (FileRow file : setAside ? stores.files() : List.<FileRow>of()) {
            for (String node : file.replicas()) {
              Path store = stores.folderOf(node);
              Files.move(
                  store.resolve(file.name()),
                  new SetAsideFolder(store).place(FileName.parse(file.name()), 0));
            }
          }

          startRenamed(old, stores);
          stores.sleep(240);

          for (RunClient run : runs) {
            run.assertReadable();
          }
          stores.assertTidy(3);
          for (String node : old) {
            assertThat(stores.namesUnder(node, "set-aside")).isEmpty();
          }
        });
  }

  /** The catalog is that of a backup, and the disks are newer. */
  @Test
  void aPackThatWasWrittenAgainComesBackUnderNewNames() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        6,
        RETENTION,
        (cluster, stores) -> {
          List<RunClient> runs = RunClient.uploadPack(cluster, stores, "r", 3, file -> file);
          for (RunClient run : runs) {
            run.pin();
          }
          stores.sleep(5);
          List<String> old = stopAll(cluster);
          FileRow pack = runs.getFirst().logsFile();
          var successor = new Pack();
          runs.subList(0, 2).forEach(run -> successor.add(run.logs(), Sha256.of(run.logs())));
          var bytes = new ByteArrayOutputStream();
          successor.writeWithNames(List.of(), bytes);
          for (String node : pack.replicas()) {
            Path path = stores.folderOf(node).resolve(pack.name());
            Files.delete(path);
            Files.write(
                path.resolveSibling(Sha256.of(bytes.toByteArray()).hash() + "-1.000000000000"),
                bytes.toByteArray());
          }

          startRenamed(old, stores);
          stores.sleep(240);

          runs.get(0).assertReadable();
          runs.get(1).assertReadable();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpareCopyIsNoStrayAndGoesOnlyOnceTheReplicasHaveSoundOnes(boolean theirsAreDamaged) {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        4,
        RETENTION,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          run.pin();
          stores.sleep(5);
          FileRow file = run.logsFile();
          String other =
              cluster.nodes().stream()
                  .map(SimulatedNode::id)
                  .filter(id -> !file.replicas().contains(id))
                  .findFirst()
                  .orElseThrow();
          Path spare = stores.folderOf(other).resolve(file.name());
          Files.createDirectories(spare.getParent());
          Files.write(spare, run.logs());
          for (String node : theirsAreDamaged ? file.replicas() : List.<String>of()) {
            Files.write(stores.folderOf(node).resolve(file.name()), new byte[RunClient.BYTES]);
          }

          for (int second = 0; second < 240; second++) {
            stores.sleep(1);
            assertThat(stores.of(cluster.node(other)).status().setAside()).isZero();
          }

          run.assertReadable();
          stores.assertTidy(3);
        });
  }

  @Test
  void noFileIsLostWhileAMemberThatMayHaveItIsSilent() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        4,
        SimulatedStores.FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          stores.sleep(5);
          FileRow file = run.logsFile();
          String other =
              cluster.nodes().stream()
                  .map(SimulatedNode::id)
                  .filter(id -> !file.replicas().contains(id))
                  .findFirst()
                  .orElseThrow();
          for (String node : file.replicas()) {
            cluster.network().cut(node, other);
            Files.delete(stores.folderOf(node).resolve(file.name()));
          }

          stores.sleep(600);
          assertThat(run.row().orElseThrow().isLost()).isFalse();

          cluster.network().heal();
          stores.sleep(600);
          assertThat(run.row().orElseThrow().isLost()).isTrue();
        });
  }

  @Test
  void aLossLeavesNoRemovalRowForACopyThatMayBeTheLast() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        4,
        RETENTION,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          run.pin();
          stores.sleep(5);
          String away = run.logsFile().replicas().getFirst();
          cluster.node(away).leave();
          stores.sleep(30);
          assertThat(stores.catalog().read(new RemovalPage.Read(away, null)).rows()).hasSize(1);

          stores.catalog().execute(new LoseFile(run.logsFile(), stores.catalog().position()));

          assertThat(stores.catalog().read(new RemovalPage.Read(away, null)).rows()).isEmpty();
          stores.start(away);
          stores.sleep(240);
          run.assertReadable();
          stores.assertTidy(3);
        });
  }

  @Test
  void aReportThatNoRenamedDiskHasIsComputedAgain() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        3,
        SimulatedStores.FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          String check = run.publish();
          stores.sleep(5);
          List<String> old = stopAll(cluster);
          for (String node : old) {
            Files.delete(stores.folderOf(node).resolve(run.check(check).report().file()));
          }

          startRenamed(old, stores);
          stores.sleep(180);

          assertThat(run.check(check).report()).isNull();
        });
  }

  @Test
  void logsThatNoRenamedDiskHasAreLostOnceEachOfThoseIsBack() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        3,
        SimulatedStores.FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          stores.sleep(5);
          List<String> old = stopAll(cluster);
          for (String node : old) {
            Files.delete(stores.folderOf(node).resolve(run.logsFile().name()));
          }
          startRenamed(old.subList(0, 2), stores);
          stores.sleep(600);
          assertThat(run.row().orElseThrow().isLost()).isFalse();

          startRenamed(old.subList(2, 3), stores);
          stores.sleep(600);
          assertThat(run.row().orElseThrow().isLost()).isTrue();
        });
  }

  @Test
  void aCloneOfADiskDoesNotAnswerForANodeThatHasRunSince() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        3,
        SimulatedStores.FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          stores.start("clone");
          stores.sleep(5);
          cluster.node("clone").kill();
          Files.copy(
              stores.folderOf("n2").resolve("ids"),
              stores.folderOf("clone").resolve("ids"),
              StandardCopyOption.REPLACE_EXISTING);
          stores.start("clone");
          stores.sleep(30);

          cluster.node("n2").kill();
          for (String node : List.of("n0", "n1")) {
            Files.delete(stores.folderOf(node).resolve(run.logsFile().name()));
          }
          stores.sleep(900);

          assertThat(run.row().orElseThrow().isLost()).isFalse();
        });
  }

  private static List<String> stopAll(SimulatedCluster cluster) throws InterruptedException {
    for (SimulatedNode node : cluster.nodes()) {
      node.kill();
    }
    return cluster.nodes().stream().map(SimulatedNode::id).toList();
  }

  private static void startRenamed(List<String> old, SimulatedStores stores)
      throws IOException, InterruptedException {
    for (String node : old) {
      stores.replaceDisk("new-" + node, stores.folderOf(node).getParent());
      stores.start("new-" + node);
    }
  }

  @Test
  void theFilesOfAnAbandonedRestoreAreFoundThoughTheirStampsLieAhead() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        3,
        RETENTION,
        (cluster, stores) -> {
          byte[] logs = {1, 2, 3};
          Path folder = Files.createDirectories(stores.folderOf("n0").resolve("runs/later"));
          Files.write(folder.resolve(Sha256.of(logs).hash() + "-99999999.000000000000"), logs);
          var node = cluster.node("n0");
          var files =
              new ForgottenFiles(
                  stores.folderOf("n0").getParent(),
                  Optional.empty(),
                  node.catalog(),
                  "n0",
                  stores.of(node).scratch(),
                  cluster.clock());
          var taken = new ArrayList<String>();

          node.call(
              () -> {
                files.readAll(2, (run, stamp, _) -> taken.add(run + " at " + stamp));
                return null;
              });

          assertThat(taken).containsExactly("later at 1");
        });
  }
}
