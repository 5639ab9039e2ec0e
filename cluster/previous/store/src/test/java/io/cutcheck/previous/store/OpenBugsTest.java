package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Shows the store's open bugs. Each test is expected to fail, and then counts as skipped. */
@Isolated
class OpenBugsTest {
  private interface Promise {
    boolean isKept(Histories history) throws Exception;
  }

  @Test
  void blankNodesWaitForTheDiskThatRemembers() {
    expectedToFail(
        "blank-nodes-pass-for-a-new-cluster",
        Medium.DISKS,
        history -> {
          history.upload("run");
          stopAll(history);
          history.loseCatalog();
          for (String node : List.of("n0", "n1")) {
            history.stores().wipe(node);
            history.stores().start(node);
          }
          history.sleep(60);
          return !history.stores().isReady(history.cluster().node("n0"));
        });
  }

  @Test
  void aBatchWhoseDeletionWasCutOffBesideAnOlderNodeIsGone() {
    expectedToFail(
        "half-deleted-batch-of-an-upgrade-is-shown",
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          Catalog catalog = history.catalog();
          CallArrival call = catalog.marks().arrival(1);
          catalog.notes().ofBatchDeletions().begin("night", List.of("run"), call, true);
          catalog.missing().noteOlderVersion(true);
          history.sleep(60);
          history.loseCatalog();
          history.rebuild();
          assertThat(history.catalog().batches().hasRejections("night"))
              .isEqualTo(run.entry().exists());
          return history.catalog().batches().read("night").isEmpty();
        });
  }

  @Test
  void aSharedRunStaysOutOfABatchWhoseDeletionAnEarlierVersionHasFinished() {
    expectedToFail(
        "repeated-deletion-lets-shared-runs-come-back",
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          history.sleep(5);
          Catalog catalog = history.catalog();
          var call = catalog.marks().arrival(history.cluster().random().nextLong());
          catalog.batchDeletions().decide("other", call);
          catalog.notes().ofBatchDeletions().begin("other", List.of("run"), call, false);
          // It has no listeners, so it stores no manifest, like a node that is killed just then.
          var killed =
              new Catalog(
                  history.cluster().node("n0").tree(),
                  history.cluster().clock(),
                  history.cluster().random());
          var shared = run.entry();
          assertThat(killed.change(shared).put(shared.record().without("other")).commit()).isTrue();

          // An earlier version finds no run left in the batch, and ends the deletion.
          assertThat(catalog.batches().runs("other")).isEmpty();
          catalog.notes().awaitDeletions();
          catalog.deleteBatch("other");
          catalog.notes().ofBatchDeletions().end("other", call);
          catalog.batchDeletions().end("other", call);
          assertThat(catalog.batches().read("other")).isEmpty();
          history.loseCatalog();
          history.rebuild();

          run.assertReadable();
          return history.catalog().batches().runs("other").isEmpty();
        });
  }

  @Test
  void aNightThatIsSentAgainBetweenTwoLossesOfTheCatalogGetsNoRejection() {
    expectedToFail(
        "replaced-deletion-rejects-a-sound-night",
        Medium.BUCKET,
        history -> {
          // The old manifests are still there at the second loss.
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if ("DELETE".equals(verb) && key.contains("/manifest")) {
                      throw new Unavailable("held back");
                    }
                  });
          var runs = new ArrayList<RunClient>();
          for (int i = 0; i < 8; i++) {
            runs.add(history.upload("run" + i));
            runs.getLast().awaitManifest();
          }
          Catalog catalog = history.catalog();
          List<String> names = catalog.batches().runs("night");
          catalog
              .notes()
              .ofBatchDeletions()
              .begin("night", names, catalog.marks().arrival(1), false);
          history.loseCatalog();
          history.rebuild();
          assertThat(history.catalog().batches().read("night")).isEmpty();
          for (RunClient run : runs) {
            run.uploadAgain();
            run.awaitManifest();
          }
          history.loseCatalog();
          history.rebuild();
          assertThat(history.catalog().batches().runs("night")).isEqualTo(names);
          return !history.catalog().batches().hasRejections("night");
        });
  }

  @Test
  void aRestoredCatalogMissesARunThatVersionOneHasAcknowledged() {
    expectedToFail(
        "restore-hides-runs-of-an-upgrades-last-minute",
        Medium.DISKS,
        history -> {
          history.catalog().missing().noteOlderVersion(false);
          long before = history.backUp();
          history.upload("run");
          stopAll(history);
          for (SimulatedNode node : history.cluster().nodes()) {
            history.stores().diskOf(node).manifests().delete("run"); // That version writes none.
          }
          history.restore(before);
          for (SimulatedNode node : history.cluster().nodes()) {
            history.stores().start(node.id());
          }
          history.stores().awaitReady();
          Catalog catalog = history.catalog();
          return catchThrowable(() -> catalog.missing().requireWholeBatch("night")) != null;
        });
  }

  @Test
  void aRebuildSeesNoClashWithARunThatVersionOneHasDeleted() {
    expectedToFail(
        "rebuild-advises-deleting-the-current-run",
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          Blob first = run.entry().record().trace();
          while (run.entry().record().trace().equals(first)) {
            history.sleep(5);
            while (!history.catalog().runs().delete(run.entry())) {
              history.sleep(1);
            }
            // Version 1.0 leaves none.
            var tombstone = new ZnodeOp(ZnodeOp.Type.DELETE, "/deleted/8b/run", null, -1);
            assertThat(history.cluster().node("n0").tree().commit(List.of(tombstone))).isTrue();
            run.upload();
          }
          history.sleep(5);
          List<String> problems = history.stores().rebuild().problems();
          run.assertReadable();
          assertThat(problems).allMatch(problem -> problem.contains("version 1.0"));
          return problems.isEmpty();
        });
  }

  @Test
  void norDoesItBringThatRunBack() {
    expectedToFail(
        "rebuild-revives-what-version-one-deleted",
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          history.sleep(5);
          while (!history.catalog().runs().delete(run.entry())) {
            history.sleep(1);
          }
          var tombstone = new ZnodeOp(ZnodeOp.Type.DELETE, "/deleted/8b/run", null, -1);
          assertThat(history.cluster().node("n0").tree().commit(List.of(tombstone))).isTrue();
          history.sleep(5);
          history.rebuild();
          return !run.entry().exists();
        });
  }

  /** To this node, peers that are out of reach are like those whose exports take too long. */
  @Test
  void aStartingNodeDoesNotWaitForEachSlowPeerInTurn() {
    expectedToFail(
        "starting-node-waits-for-slow-exports",
        Medium.DISKS,
        history -> {
          history.upload("run");
          for (int i = 3; i < 9; i++) {
            history.stores().start("n" + i);
          }
          history.stores().awaitReady();
          for (int i = 1; i < 9; i++) {
            history.cluster().network().cut("n0", "n" + i);
          }
          SimulatedNode node = history.cluster().node("n0");
          long began = history.cluster().clock().nanoTime();
          node.call(
              () -> {
                history.stores().of(node).catchUp();
                return null;
              });
          return !history.cluster().clock().hasElapsed(Duration.ofSeconds(20), began);
        });
  }

  @Test
  void nodesThatAreRenamedAsTheyAreUpgradedDoNotWaitForThemselves() {
    expectedToFail(
        "renamed-nodes-wait-for-themselves",
        Medium.DISKS,
        history -> {
          history.upload("run");
          history.sleep(10);
          List<SimulatedNode> former = history.cluster().nodes();
          stopAll(history);
          // Older versions have neither of these znodes, and no copy of the roster.
          SimulatedNode older = history.cluster().start("older", "");
          for (String path : List.of("/deleting", "/roster")) {
            var deletion = new ZnodeOp(ZnodeOp.Type.DELETE, path, null, -1);
            assertThat(older.tree().commit(List.of(deletion))).isTrue();
          }
          older.leave();
          for (SimulatedNode node : former) {
            Files.delete(history.stores().diskOf(node).sharedRecords().resolveSibling("roster"));
            history.stores().moveDisk(node.id(), "new-" + node.id());
            history.stores().start("new-" + node.id());
          }
          history.stores().awaitReady();
          history.sleep(700);
          SimulatedNode node = history.cluster().node("new-n0");
          try {
            history.stores().of(node).prepareDeletion(node.catalog().runs().read("run"));
            return true;
          } catch (Unavailable refused) {
            assertThat(refused).hasMessageContaining("n0, n1, n2 may be of an older version");
            return false;
          }
        });
  }

  /** An older version leaves no index, and no upgraded node has met the run. */
  @Test
  void aRunOfAnOlderVersionIsFoundThoughListingsHaveAlwaysLeftItOut() {
    expectedToFail(
        "wrong-listings-outwit-the-index",
        Medium.BUCKET,
        history -> {
          history.upload("run");
          stopAll(history);
          history.bucket().lose("index/");
          history.bucket().mixUpListings(prefix -> prefix.replace("runs/", "nothing/"));
          history.loseCatalog();
          history.stores().start("n0");
          history.sleep(30);
          return HiddenRunsTest.hiddenManifests(history).contains("runs/run/manifest");
        });
  }

  /** The audit's pace: 3,774 runs in 600 s. */
  @Test
  void aRebuildFromASlowBucketKeepsTheAuditsPace() {
    expectedToFail(
        "rebuild-from-a-slow-bucket-is-late",
        Medium.BUCKET,
        history -> {
          int runs = 64;
          var clock = history.cluster().clock();
          history
              .bucket()
              .setGateway(
                  (_, _, effect) -> {
                    clock.sleep(Duration.ofMillis(200));
                    effect.run();
                  });
          long[] millis = new long[2];
          for (int round = 0; round < millis.length; round++) {
            for (int i = 0; i < runs; i++) {
              history.upload("run" + round + "-" + i);
            }
            long start = clock.nanoTime();
            assertThat(history.stores().rebuild().failures()).isZero();
            millis[round] = clock.since(start).toMillis();
          }
          return millis[1] - millis[0] <= 600_000L * runs / 3774;
        });
  }

  private static void expectedToFail(String bug, Medium medium, Promise promise) {
    var kept = new AtomicBoolean();
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, Histories.FORTNIGHT)) {
            kept.set(promise.isKept(new Histories(cluster, stores)));
          }
        });
    assumeTrue(kept.get(), "an open bug: journal/bugs/" + bug + ".md");
  }

  private static void stopAll(Histories history) throws InterruptedException {
    for (SimulatedNode node : history.cluster().nodes()) {
      node.leave();
    }
  }
}
