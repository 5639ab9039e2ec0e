package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.node.CancelDrain;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.Layout;
import io.cutcheck.cluster.catalog.node.Leave;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.node.StartDrain;
import io.cutcheck.cluster.catalog.run.OversizedLogs;
import io.cutcheck.cluster.catalog.run.StoreReturns;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.cleanup.UnreferencedFiles;
import io.cutcheck.cluster.store.repair.DrainStatus;
import io.cutcheck.cluster.store.repair.Drains;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that may go hold nothing that anybody needs. */
@Isolated
class DrainTest {
  private static final String[] LEAVING = {"n3", "n4", "n5"};

  @Test
  void drainedNodesMayAllBeDestroyedAsSoonAsTheyAreTold() {
    SimulatedStores.play(
        10,
        Medium.DISKS,
        6,
        FORTNIGHT,
        (cluster, stores) -> {
          var acknowledged = new ArrayList<RunClient>();
          var clients = new ArrayList<Future<?>>();
          for (int i = 0; i < 30; i++) {
            RunClient run =
                new RunClient(cluster, stores, "run" + i)
                    .with(
                        file -> {
                          stores.sleep(cluster.random().nextInt(8));
                          return file;
                        });
            clients.add(
                cluster
                    .clients()
                    .submit(
                        () -> {
                          stores.sleep(cluster.random().nextInt(20));
                          run.upload();
                          run.publish();
                          return acknowledged.add(run);
                        }));
          }
          stores.sleep(12);
          stores.drain(LEAVING);
          while (!stores.catalog().read(new DrainStatus.Read()).mayGo()) {
            cluster.clock().sleep(Duration.ofMillis(10));
          }
          // First only cut off, so that their paused writers still send their commands.
          for (String id : LEAVING) {
            cluster.nodes().forEach(node -> cluster.network().cut(node.id(), id));
          }
          for (Future<?> client : clients) {
            client.get();
          }
          for (String id : LEAVING) {
            cluster.node(id).kill();
          }
          assertThat(stores.catalog().read(new DrainStatus.Read()).mayGo()).isTrue();
          for (RunClient run : acknowledged) {
            run.assertReadable();
          }
          stores.sleep(60);
          stores.assertTidy(3);
        });
  }

  @Test
  void aNodeThatIsDownForLongDuringItsDrainIsNotGivenUp() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        0,
        FORTNIGHT,
        (cluster, stores) -> {
          var one = new StoreSettings(1, FORTNIGHT, Duration.ofSeconds(10), 0);
          stores.start("n0", "", "n0", one);
          stores.start("n1", "", "n1", one);
          stores.awaitReady();
          var run = new RunClient(cluster, stores, "run");
          assertThat(run.tryUpload(cluster.node("n1"))).isTrue();
          cluster.node("n1").kill();
          stores.drain("n1");
          stores.sleep(600);
          stores
              .catalog()
              .execute(new Leave("n1", cluster.node("n1").peers().self().incarnation()));
          assertThat(stores.catalog().read(new DrainStatus.Read()).away()).containsExactly("n1");
          assertThat(stores.catalog().read(new DrainStatus.Read()).nodes()).containsEntry("n1", 1);

          stores.start("n1", "", "n1", one);
          stores.sleep(10);
          assertThat(stores.catalog().read(new DrainStatus.Read()).mayGo()).isTrue();
          run.assertReadable();
        });
  }

  @Test
  void aLostNodeOfThreeCanBeGivenUp() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          stores.sleep(5);
          cluster.node("n2").leave();
          stores.sleep(5);

          stores.drain("n2");
          stores.sleep(20);

          assertThat(mayGo(cluster.node("n0"))).isTrue();
          assertThat(run.logsFile().replicas()).containsExactlyInAnyOrder("n0", "n1");
          assertThat(stores.lacking()).containsExactly("run");
        });
  }

  @Test
  void aNodeMayNotGoWhileItHasTheLastCopyUnderAnotherName() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        6,
        FORTNIGHT,
        (cluster, stores) -> {
          RunClient run = stores.upload("run");
          stores.start("renamed");
          stores.sleep(5);
          stores.drain("renamed");
          List<String> replicas = run.logsFile().replicas();
          for (String node : replicas) {
            cluster.node(node).kill();
          }
          stores.replaceDisk("renamed", stores.folderOf(replicas.getFirst()).getParent());
          stores.start("renamed");
          SimulatedNode asked =
              cluster.nodes().stream().filter(stores::isReady).findFirst().orElseThrow();

          while (!mayGo(asked)) {
            stores.sleep(1);
          }
          cluster.node("renamed").kill();

          stores.sleep(30);
          run.assertReadable();
        });
  }

  @Test
  void aKeeperThatWasDrainedWhileItWasDownMayNotGo() {
    SimulatedStores.play(
        1,
        Medium.BUCKET,
        4,
        FORTNIGHT,
        (cluster, stores) -> {
          cluster.node("n3").leave();
          stores.sleep(5);
          stores.drain("n3");

          cluster.start(new Member("n3", 0, URI.create("http://n3"), "", true, "", ""));
          stores.sleep(5);

          assertThat(mayGo(cluster.node("n0"))).isFalse();
          assertThatThrownBy(() -> stores.drain("n3")).hasStackTraceContaining("ZooKeeper server");
        });
  }

  @Test
  void aKeepersMachineIsNotGivenUpByTheOnlyOneLeft() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        0,
        FORTNIGHT,
        (cluster, stores) -> {
          for (String id : List.of("a0", "a1", "a2")) {
            stores.start(id, "", "a", new StoreSettings(3, FORTNIGHT, Duration.ofSeconds(10), 0));
          }
          stores.awaitReady();
          stores
              .catalog()
              .execute(
                  new Join(
                      new NodeRow(
                          "k", 1, URI.create("http://b"), "", true, 1, true, true, "", "")));
          stores.catalog().execute(new Leave("k", 1));
          SimulatedNode node = cluster.node("a0");
          var unreplaced = new Drains(node.catalog(), node.peers(), () -> 1);

          assertThatThrownBy(
                  () ->
                      node.call(
                          () -> {
                            unreplaced.start(Call.at(node.catalog().barrier()), List.of("k"), 3);
                            return null;
                          }))
              .hasStackTraceContaining("--replace-keeper");
          stores.drain("k");
          stores.upload("run").assertReadable();
        });
  }

  @Test
  void aNodeMayNotGoUntilItsForgottenRunsAreBackWhateverIsAccepted() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        4,
        FORTNIGHT,
        (cluster, stores) -> {
          MemoryCatalog catalog = stores.catalog();
          stores.upload("run");
          catalog.execute(new Force());
          long rebuild = catalog.read(new RebuildDoubt.OpenSince());
          catalog.execute(new Doubt.Accept(Call.at(catalog.position()), ""));
          stores.drain("n3");
          stores.sleep(60);
          SimulatedNode asked = cluster.node("n0");
          assertThat(mayGo(asked)).isFalse();
          assertThat(status(asked, 0).restoring()).containsExactly("n3");
          assertThat(catalog.read(new UnreferencedFiles.Read("n3", List.of())).retention())
              .isNull();

          var large = new OversizedLogs.Entry("large", "hash", rebuild);
          catalog.execute(new OversizedLogs.Note(large, true));
          catalog.execute(new StoreReturns.Note("n3", rebuild, StoreReturns.Stage.SOME_KEPT));
          assertThat(mayGo(asked)).isFalse();
          assertThat(status(asked, 0).oversized()).containsExactly("n3");

          catalog.execute(new OversizedLogs.Note(large, false));
          assertThat(mayGo(asked)).isTrue();
        });
  }

  @Test
  void aNodeMayNotGoWithAPackThatMayStandInForOneWhoseNodeIsAway() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        7,
        FORTNIGHT,
        (cluster, stores) -> {
          FileRow pack =
              RunClient.uploadPack(cluster, stores, "r", 3, it -> it).getFirst().logsFile();
          stores.sleep(5);
          for (String id : pack.replicas()) {
            cluster.node(id).kill();
          }
          SimulatedNode asked =
              cluster.nodes().stream().filter(stores::isReady).findFirst().orElseThrow();
          byte[] content = {1};
          FileName stray = FileName.parse(pack.name()).withContent(Sha256.of(content));
          Path path = stores.folderOf(asked.id()).resolve(stray.toString());
          Files.createDirectories(path.getParent());
          Files.write(path, content);
          stores.sleep(60);
          stores.drain(asked.id());
          stores.sleep(60);

          assertThat(mayGo(asked)).isFalse();
          assertThat(status(asked, 0).unconfirmed()).containsExactly(asked.id());
        });
  }

  record Force() implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      Doubt.raise(tx);
      return null;
    }
  }

  @Test
  void theAdviceNamesEveryNodeOfALargeZoneThatIsLost() throws Exception {
    var catalog = new MemoryCatalog();
    catalog.execute(new Join(new NodeRow("a", 1, URI.create("http://a"), "A", true, 1, true)));
    List<String> lost = IntStream.range(100, 160).mapToObj(at -> "b" + at).toList();
    for (String id : lost) {
      catalog.execute(new Join(new NodeRow(id, 1, URI.create("http://" + id), "B", true, 1, true)));
      catalog.execute(new Leave(id, 1));
    }
    assertThat(catalog.read(new Layout.Shortfall())).contains(lost);
  }

  private static boolean mayGo(SimulatedNode asked) throws Exception {
    return status(asked, 0).mayGo();
  }

  private static DrainStatus status(SimulatedNode asked, int servers) throws Exception {
    return asked.call(() -> new Drains(asked.catalog(), asked.peers(), () -> servers).status());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeeperThatIsDownMayGoOnlyOnceItHasBeenReplaced(boolean wasKeeper) {
    SimulatedStores.play(
        1,
        Medium.BUCKET,
        3,
        FORTNIGHT,
        (cluster, stores) -> {
          var row =
              new NodeRow("k", 1, URI.create("http://k"), "", true, 1, true, wasKeeper, "", "");
          stores.catalog().execute(new Join(row));
          stores.catalog().execute(new Leave("k", 1));
          stores.drain("k");

          DrainStatus status = status(cluster.node("n0"), 1);
          boolean plain = !wasKeeper;
          assertThat(status.mayGo()).isEqualTo(plain);
          assertThat(status.keepers()).isEqualTo(plain ? List.of() : List.of("k"));

          cluster.start(new Member("heir", 0, URI.create("http://heir"), "", true, "", ""));
          stores.sleep(5);
          assertThat(status(cluster.node("n0"), 1).mayGo()).isTrue();
        });
  }

  @Test
  void aDrainNeedsKnownNodesAndEnoughThatStayAndALateCallUndoesNone() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        4,
        FORTNIGHT,
        (_, stores) -> {
          assertThatThrownBy(() -> stores.drain("nobody")).hasStackTraceContaining("member nobody");
          assertThatThrownBy(() -> stores.drain("n2", "n3"))
              .hasStackTraceContaining("only 2 nodes would stay");
          MemoryCatalog catalog = stores.catalog();
          var early = Call.at(catalog.position());
          stores.drain("n3");
          assertThatThrownBy(() -> catalog.execute(new CancelDrain(early, null)))
              .hasMessageContaining("a later call");
          assertThat(catalog.inspect(DrainList::read).nodes()).containsExactly("n3");

          var start =
              new StartDrain(
                  Call.at(catalog.position()), List.of("n3"), List.of(), List.of("n0"), 1);
          catalog.execute(new CancelDrain(Call.at(catalog.position()), List.of("n3")));
          assertThatThrownBy(() -> catalog.execute(start)).hasMessageContaining("a later call");
          assertThat(catalog.read(new DrainStatus.Read()).mayGo()).isFalse();
        });
  }
}
