package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a copy of the bucket nor a copy of the catalog passes for its original. */
@Isolated
class CopiesTest {
  private static final List<String> NODES = List.of("n0", "n1", "n2");

  /** The first name makes it a coordinator. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "n3"})
  void aCopyOfTheBucketAtAnotherServiceIsRefused(String stray) {
    play(
        history -> {
          history.upload("earlier");
          history.stores().start(stray, history.bucket().copy(), true);
          history.sleep(60);
          assertRefused(history, stray);
          assertThatThrownBy(() -> rebuildOn(history, stray)).hasMessageContaining("endpoint");
          RunClient later = history.upload("later");
          history.stores().start(stray);
          history.stores().awaitReady();
          later.assertReadable();
        });
  }

  @Test
  void aNodeThatIsCutOffFromTheOthersTellsTheBucketFromItsCopyToo() {
    play(
        history -> {
          history.upload("earlier");
          for (String node : NODES) {
            history.cluster().network().cut("stray", node);
            history.cluster().network().cut("right", node);
          }
          history.stores().start("stray", history.bucket().copy(), true);
          history.stores().start("right");
          history.sleep(60);
          assertRefused(history, "stray");
          assertThat(uploadsOn(history, "right")).isTrue();
          assertThat(uploadsOn(history, "n0")).isTrue();
        });
  }

  @Test
  void aNodeThatStartsAndRebuildsAtOnceDoesNotTakeTheBucketForACopy() {
    play(
        history -> {
          history.upload("run");
          var held = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if (key.startsWith("proofs/")
                        && (verb.equals("GET") || !held.getAndSet(true))) {
                      history.sleep(3);
                    }
                  });
          history.stores().start("n3");
          while (!held.get()) {
            history.sleep(1);
          }
          assertThat(rebuildOn(history, "n3").problems()).isEmpty();
        });
  }

  @Test
  void anOldCopyIsRefusedEvenIfItsNodeStartsFirst() {
    play(
        history -> {
          history.upload("earlier");
          SimulatedBucket copy = history.bucket().copy();
          history.sleep(5);
          RunClient later = history.upload("later");
          stopAll(history);
          history.stores().start("n0", copy, true);
          history.sleep(60);
          assertRefused(history, "n0");
          history.stores().start("n0");
          history.stores().awaitReady();
          later.assertReadable();
        });
  }

  @Test
  void aClusterMovesToAWholeCopyAndThenRefusesTheOriginal() {
    play(
        history -> {
          RunClient run = history.upload("run");
          history.sleep(1);
          SimulatedBucket copy = history.bucket().copy();
          history.sleep(300);
          stopAll(history);
          for (String node : NODES) {
            history.stores().start(node, copy, true);
          }
          history.stores().awaitReady();
          run.assertReadable();
          stopAll(history);
          history.stores().start("n0");
          history.sleep(60);
          assertRefused(history, "n0");
        });
  }

  @Test
  void nodesThatSleptThroughAMoveAcknowledgeNothingInTheBucketThatWasLeft() {
    play(
        history -> {
          history.upload("run");
          history.cluster().nodes().forEach(SimulatedNode::pause);
          history.stores().start("moved", history.bucket().copy(), true);
          history.sleep(60);
          assertThat(uploadsOn(history, "moved")).isTrue();
          history.cluster().nodes().forEach(SimulatedNode::resume);
          for (int second = 0; second < 10; second++) {
            var run = new RunClient(history.cluster(), history.stores(), "late" + second);
            assertThat(run.tryUploadOn(history.cluster().node("n0"))).isFalse();
            history.sleep(1);
          }
        });
  }

  @Test
  void aLostCatalogIsNotRebuiltFromACopyThatOneNodeReaches() {
    play(
        history -> {
          SimulatedBucket copy = history.bucket().copy();
          RunClient run = history.upload("run");
          stopAll(history);
          history.loseCatalog();
          history.stores().start("n0");
          history.stores().start("n1");
          history.stores().start("n2", copy, true);
          history.sleep(5);
          assertThatThrownBy(() -> rebuildOn(history, "n2")).hasMessageContaining("endpoint");
          assertThat(rebuildOn(history, "n0").problems()).isEmpty();
          history.cluster().node("n2").leave();
          history.stores().awaitReady();
          run.assertReadable();
        });
  }

  /** To the bucket, a copy is a restored catalog, and the owner is that catalog's later state. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeletionInACopyOfTheCatalogSparesTheOwnersRun(boolean pinned) {
    play(
        history -> {
          RunClient run = history.upload("run");
          String logs = run.entry().record().trace().hash();
          long copy = history.backUp();
          if (pinned) {
            run.pin(true);
          } else {
            history.sleep(5);
          }
          history.restore(copy);
          run.delete();
          history.sleep(1300);
          assertThat(history.bucket().contentsOf("run")).contains(logs, "manifest");
        });
  }

  @Test
  void aRestoredCatalogCarriesItsDeletionsOutOnceItIsRebuilt() {
    play(
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          history.sleep(5);
          history.restore(before);
          run.delete();
          history.rebuild();
          history.sleep(10);
          assertThat(history.bucket().contentsOf("run")).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norAreTheyForgottenIfItIsLostBeforeOrAfterThat(boolean rebuilt) {
    play(
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          history.sleep(5);
          history.restore(before);
          run.delete();
          if (rebuilt) {
            history.rebuild();
            history.sleep(10);
          }
          history.restore(rebuilt ? before : 0);
          history.rebuild();
          assertThat(run.entry().exists()).isFalse();
        });
  }

  @Test
  void aCopyOfTheCatalogServesNobodyWhileItsOwnerRuns() {
    play(
        history -> {
          RunClient run = history.upload("run");
          SimulatedCluster other = history.cluster().another();
          other.zooKeeper().copy(history.cluster().zooKeeper());
          history.sleep(3);
          try (var copy = new SimulatedStores(other, history.bucket(), 2, Histories.FORTNIGHT)) {
            for (int second = 0; second < 60; second++) {
              assertThat(other.nodes()).noneMatch(copy::isReady);
              history.sleep(1);
            }
            assertThatThrownBy(copy::rebuild).hasMessageContaining("a copy of its keeper folders");
            run.assertReadable();
            run.delete();
            history.sleep(5);
            assertThat(history.bucket().contentsOf("run")).isEmpty();
          }
        });
  }

  @Test
  void aCopyOfTheCatalogTakesNoPinOffItsOwnersRun() {
    play(
        history -> {
          RunClient run = history.upload("run");
          run.pin(true);
          SimulatedCluster other = history.cluster().another();
          other.zooKeeper().copy(history.cluster().zooKeeper());
          history.upload("later");
          stopAll(history);
          try (var copy = new SimulatedStores(other, history.bucket(), 1, Histories.FORTNIGHT)) {
            copy.awaitReady();
            RunEntry entry = new RunClient(other, copy, "run").entry();
            assertThatThrownBy(() -> copy.of(copy.anyNode()).preparePin(entry, false))
                .hasMessageContaining("cluster rebuild");
          }
        });
  }

  @Test
  void aCopyOfTheCatalogStandsBackWhenItsOwnerReturns() {
    play(
        history -> {
          RunClient run = history.upload("run");
          SimulatedCluster other = history.cluster().another();
          other.zooKeeper().copy(history.cluster().zooKeeper());
          history.sleep(3);
          stopAll(history);
          try (var copy = new SimulatedStores(other, history.bucket(), 2, Histories.FORTNIGHT)) {
            copy.awaitReady();
            new RunClient(other, copy, "run").delete();
            history.sleep(30);
            for (String node : NODES) {
              history.stores().start(node);
            }
            history.sleep(10);
            assertThat(other.nodes()).noneMatch(node -> copy.of(node).isBound());
            run.assertReadable();
            history.rebuild();
            history.sleep(700);
            run.assertReadable();
          }
          history.loseCatalog();
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void anOwnerThatIsPausedBeforeItsDeletionsAndDisplacedLeavesItsSuccessorsRunWhole() {
    Histories.play(
        Medium.BUCKET,
        Duration.ofSeconds(60),
        history -> {
          String logs = history.upload("run").entry().record().trace().hash();
          var paused = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if (verb.equals("DELETE")
                        && key.startsWith("runs/run/manifest")
                        && !history.catalog().runs().read("run").exists()
                        && !paused.getAndSet(true)) {
                      history.cluster().nodes().forEach(SimulatedNode::pause);
                      history.sleep(1);
                    }
                  });
          while (!paused.get()) {
            history.sleep(1);
          }
          SimulatedCluster other = history.cluster().another();
          try (var heir = new SimulatedStores(other, history.bucket(), 1, Histories.FORTNIGHT)) {
            assertThat(heir.rebuild().runs()).isOne();
            history.cluster().nodes().forEach(SimulatedNode::resume);
            history.sleep(30);
            assertThat(history.bucket().contentsOf("run")).contains(logs, "manifest");
          }
        });
  }

  private static void play(Histories.Scenario scenario) {
    Histories.play(Medium.BUCKET, Histories.FORTNIGHT, scenario);
  }

  private static void stopAll(Histories history) throws InterruptedException {
    for (SimulatedNode node : history.cluster().nodes()) {
      node.leave();
    }
  }

  private static boolean uploadsOn(Histories history, String node) throws InterruptedException {
    return new RunClient(history.cluster(), history.stores(), "on-" + node)
        .tryUploadOn(history.cluster().node(node));
  }

  private static RebuildReport rebuildOn(Histories history, String node)
      throws IOException, InterruptedException {
    return history.stores().rebuild(history.cluster().node(node), Optional.empty(), false);
  }

  private static void assertRefused(Histories history, String node) throws InterruptedException {
    assertThat(uploadsOn(history, node)).isFalse();
    assertThatThrownBy(history.stores().of(history.cluster().node(node))::bind)
        .hasMessageContaining("--store-endpoint");
  }
}
