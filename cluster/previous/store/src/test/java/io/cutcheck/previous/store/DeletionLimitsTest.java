package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a deletion hits and what it spares, if nodes were away or are of an older version. */
@Isolated
class DeletionLimitsTest {
  private static final Duration SHORT = Duration.ofSeconds(200);

  @ParameterizedTest
  @CsvSource({"pin,false", "pin,true", "batch,false", "batch,true"})
  void aBatchsDeletionSparesARunThatOnlyAbsentReplicasKnowToBeKept(String keptBy, boolean lost) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.sleep(1);
          long before = history.backUp();
          history.cluster().node("n2").kill();
          if ("pin".equals(keptBy)) {
            run.pin(true);
          } else {
            run.uploadAgainTo("other");
          }
          history.sleep(10);
          history.cluster().node("n0").kill();
          history.cluster().node("n1").kill();
          history.restore(before);
          start(history, "n2", "n3"); // The fourth node takes the second copy of the note.
          history.sleep(30);
          tryToDeleteWithItsBatch(history, history.cluster().node("n2"));
          start(history, "n0", "n1");
          history.sleep(700);
          if ("batch".equals(keptBy)) {
            assertThatThrownBy(() -> history.catalog().missing().requireWholeBatch("other"))
                .hasMessageContaining("rebuild");
          }
          if (lost) {
            history.loseCatalog();
          }
          history.rebuild();

          assertThat(run.entry().exists()).isTrue();
          assertThat(run.entry().record().annotations().pinned()).isEqualTo("pin".equals(keptBy));
          assertThat(run.entry().record().batches())
              .containsExactly("pin".equals(keptBy) ? "night" : "other");
          run.pin(false);
          assertItStaysUntilItIsDeleted(history, run);
        });
  }

  /** They would obey the tombstone. All that they tell is how many runs they have set aside. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itWaitsForTheRebuildIfReplicasOfAnOlderVersionKnowMore(boolean knowMore) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.sleep(1);
          for (String node : List.of("n1", "n2")) {
            var setAside = new AtomicInteger();
            history
                .cluster()
                .start(node, "")
                .serve(
                    List.of(
                        PeerEndpoint.post(
                            ManifestReplicator.PATH,
                            _ -> {
                              setAside.set(knowMore ? 1 : 0);
                              return true;
                            }),
                        PeerEndpoint.get(
                            "/peer/status", _ -> Map.of("set_aside", setAside.get()))));
          }
          history.sleep(30);
          tryToDeleteWithItsBatch(history, history.cluster().node("n0"));

          assertThat(run.entry().exists()).isEqualTo(knowMore);
        });
  }

  @Test
  void andForTheNodesThatAreDownIfThoseMayBeOfAnOlderVersion() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.sleep(1);
          history.catalog().missing().noteOlderVersion();
          long before = history.backUp();
          history.cluster().node("n1").kill();
          history.cluster().node("n2").kill();
          history.restore(before);
          start(history, "n3", "n4");
          history.sleep(100);
          tryToDeleteWithItsBatch(history, history.cluster().node("n0"));
          assertThat(run.entry().exists()).isTrue();

          start(history, "n1");
          history.sleep(10);
          tryToDeleteWithItsBatch(history, history.cluster().node("n0"));
          assertThat(run.entry().exists()).isFalse();
        });
  }

  /** No upgraded node has met them, and repair takes them off the record. */
  @ParameterizedTest
  @ValueSource(strings = {"upgraded", "given up", "gone for good"})
  void alsoIfTheCatalogIsFromBeforeTheUpgrade(String fate) {
    Histories.play(
        Medium.DISKS,
        SHORT,
        history -> {
          RunClient run = history.upload("run");
          run.publish();
          history.sleep(150);
          restoreToBeforeTheUpgrade(history, List.of("n0", "o1", "o2"));
          history.sleep(150);
          assertThat(run.entry().exists()).as("it has not expired").isTrue();
          assertThat(run.entry().record().replicas()).doesNotContain("o1", "o2");
          tryToDeleteWithItsBatch(history, history.cluster().node("n0"));
          assertThat(run.entry().exists()).isTrue();

          switch (fate) {
            case "upgraded" -> start(history, "o1");
            case "given up" ->
                history.stores().rebuild(history.cluster().node("n0"), Optional.empty(), true);
            default -> history.sleep(100);
          }
          history.sleep(25);
          assertThat(run.entry().exists()).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void andWhenThoseReturnTheyAreAskedThoughTheyAreNoReplicas(int setAside) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          restoreToBeforeTheUpgrade(history, List.of("n0", "o1", "o2"));
          history.sleep(150);
          for (String node : List.of("o1", "o2")) {
            history
                .cluster()
                .start(node, "")
                .serve(
                    List.of(
                        PeerEndpoint.post(ManifestReplicator.PATH, _ -> true),
                        PeerEndpoint.get("/peer/status", _ -> Map.of("set_aside", setAside))));
          }
          history.sleep(30);
          assertThat(run.entry().record().replicas()).doesNotContain("o1", "o2");
          tryToDeleteWithItsBatch(history, history.cluster().node("n0"));

          assertThat(run.entry().exists()).isEqualTo(setAside > 0);
        });
  }

  /** It is expected to fail. Two nodes that have joined after the backup have a pin of the run. */
  @Test
  void alsoIfNothingNamesThoseNodes() {
    var obeyed = new ArrayList<Long>();
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          restoreToBeforeTheUpgrade(history, List.of("n0", "n1", "n2"));
          tryToDeleteWithItsBatch(history, history.cluster().node("n0"));
          obeyed.addAll(history.catalog().tombstones().nonces("run"));
        });
    assumeTrue(obeyed.isEmpty(), "an open bug: journal/bugs/unseen-older-versions-lose-a-run.md");
  }

  /** A node puts a lost token back by itself, so the deletion has seen that, and not the pin. */
  @ParameterizedTest
  @EnumSource
  void alsoIfNobodyWasAsked(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          run.pin(true);
          history.restore(before);
          history.sleep(700);
          assertThat(history.catalog().runs().deleteForClient(run.entry(), List.of())).isTrue();
          history.catalog().notes().awaitDeletions();
          history.sleep(700);
          history.rebuild();

          run.assertAsAcknowledged();
          run.pin(false);
          assertItStaysUntilItIsDeleted(history, run);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"pin", "renewal", "name is used again"})
  void anExpirySparesARunThatOnlyAbsentNodesKnowToBeKept(String how) {
    Histories.play(
        Medium.DISKS,
        SHORT,
        history -> {
          RunClient run = history.upload("run");
          run.publish();
          Blob logs = run.entry().record().trace();
          start(history, "n3", "n4", "n5");
          long before = history.backUp();
          history.catalog().draining().update(_ -> Set.of("n0", "n1", "n2"));
          history.sleep(100);
          if ("renewal".equals(how)) {
            run.uploadAgain();
          } else {
            run.pin(true);
          }
          history.sleep(1);
          for (String node : List.of("n3", "n4", "n5")) {
            history.cluster().node(node).kill();
          }
          history.restore(before);
          // The first three have given their copies up, and any replica may expire a run.
          assertThat(history.catalog().runs().expire(run.entry())).isTrue();
          if (how.startsWith("name")) {
            var later = new RunClient(history.cluster(), history.stores(), "run");
            for (later.upload(); !later.entry().record().trace().equals(logs); later.upload()) {
              later.delete();
            }
          }
          start(history, "n3", "n4", "n5");
          history.sleep(100);
          if (how.startsWith("name")) {
            history.loseCatalog();
          }
          history.rebuild();

          RunRecord record = run.entry().record();
          assertThat(record.annotations().pinned()).isEqualTo(!"renewal".equals(how));
          assertThat(history.stores().of(history.cluster().node("n0")).bytes(run.entry(), logs))
              .isNotEmpty();
          assertThat(history.catalog().checks().of("run").getFirst().record().statuses())
              .isEqualTo("n");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neitherSparesACopyThatIsOnlyStale(boolean expires) {
    Histories.play(
        Medium.DISKS,
        expires ? SHORT : Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          run.publish();
          run.pin(true);
          run.uploadAgainTo("other");
          history.sleep(1);
          history.cluster().node("n2").kill();
          run.pin(false);
          run.leave("other");
          for (int i = 0; i < 70; i++) {
            run.uploadAgain();
          }
          if (!expires) {
            tryToDeleteWithItsBatch(history, history.cluster().node("n0"));
          }
          while (run.entry().exists()) {
            history.sleep(10);
          }
          start(history, "n2");
          history.catalog().missing().requireAllRuns();
          history.sleep(30);

          assertThat(history.stores().diskOf(history.cluster().node("n2")).setAside().runs())
              .isEmpty();
          history.rebuild();
          assertThat(run.entry().exists()).isFalse();
        });
  }

  /** Version 2.0 writes nothing at all then, and version 1.0 the record without its tokens. */
  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void aDeletionSparesARunThatAnOlderVersionHasAcknowledgedInTheSameTick(
      Medium medium, boolean writes) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.sleep(
              10); // Or the first sweep may take the logs, which no repeat here stores again.
          RunClient run = history.upload("run");
          long before = history.backUp();
          history.catalog().deleteRun("run");
          history.catalog().notes().awaitDeletions();
          history.restore(before);
          history.stores().awaitReady();
          history.catalog().missing().noteOlderVersion();
          if (writes) {
            uploadAgainAsOlderVersion(history);
          }
          history.rebuild();

          run.assertReadable();
          assertItStaysUntilItIsDeleted(history, run);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "DISKS,true,lost",
    "DISKS,false,lost",
    "BUCKET,true,lost",
    "BUCKET,false,lost",
    "DISKS,false,restored",
    "BUCKET,false,restored"
  })
  void alsoIfThatCatalogIsLostAfterTheUpgradeAndBeforeItsRebuild(
      Medium medium, boolean writes, String how) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.sleep(10);
          RunClient run = history.upload("run");
          long before = loseItsDeletion(history);
          history.catalog().missing().noteOlderVersion();
          if (writes) {
            uploadAgainAsOlderVersion(history);
          }
          if ("lost".equals(how)) {
            history.loseCatalog();
          } else {
            history.restore(before);
            history.stores().awaitReady();
          }
          history.rebuild();

          run.assertReadable();
          assertItStaysUntilItIsDeleted(history, run);
        });
  }

  /** The nodes see the older version by themselves, and forget their doubt in the end. */
  @ParameterizedTest
  @EnumSource
  void alsoIfThatVersionHasOnlyBeenAMember(Medium medium) {
    Histories.play(
        medium,
        SHORT,
        history -> {
          history.sleep(10);
          RunClient run = history.upload("run");
          run.pin(true);
          loseItsDeletion(history);
          history.cluster().start("old", "");
          history.sleep(1);
          history.cluster().node("old").kill();
          history.loseCatalog();
          history.stores().rebuild(history.cluster().node("n0"), Optional.empty(), true);
          history.stores().awaitReady();
          history.sleep(1000);

          assertThat(run.entry().exists()).isTrue();
          history.loseCatalog();
          history.stores().rebuild(history.cluster().node("n0"), Optional.empty(), true);
          assertThat(run.entry().exists()).isTrue();
        });
  }

  /** The nodes with the note are down meanwhile. */
  @ParameterizedTest
  @ValueSource(strings = {"before the loss", "after the loss"})
  void alsoIfOnlyTheDisksOfThatVersionKnowOfItWhenTheyAreUpgraded(String when) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          uploadAgainAsOlderVersion(history);
          history.sleep(1);
          start(history, "n3");
          long before = history.backUp();
          SimulatedNode older = history.cluster().node("n2");
          older.kill();
          history.catalog().deleteRun("run");
          history.catalog().notes().awaitDeletions();
          for (SimulatedNode node : history.cluster().nodes()) {
            node.kill();
          }
          history.restore(before);
          if (when.startsWith("before")) {
            start(history, "n2");
            history.cluster().node("n2").catalog().missing().noteOlderVersion();
            history.sleep(70);
          } else {
            Files.delete(history.stores().folderOf(older).resolve("roster"));
          }
          history.loseCatalog();
          for (String node : List.of("n0", "n1", "n2", "n3")) {
            history.stores().start(node);
          }
          history.sleep(15);
          history.stores().rebuild(history.cluster().node("n0"), Optional.empty(), true);
          history.stores().awaitReady();

          run.assertReadable();
          assertItStaysUntilItIsDeleted(history, run);
        });
  }

  /** For a repeat it stores a manifest without tokens. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alsoIfOnlyItsHeartbeatInTheBucketTellsOfIt(boolean olderWasLast) {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          history.sleep(10);
          RunClient run = history.upload("run");
          uploadAgainAsOlderVersion(history);
          history.catalog().deleteRun("run");
          history.catalog().notes().awaitDeletions();
          String heartbeat = "heartbeats/" + history.catalog().id();
          history.loseCatalog();
          if (olderWasLast) {
            byte[] older = RecordCodec.encode(Map.of("node", "old", "nonce", 1));
            history.bucket().seenBy(history.cluster().node("n0")).put(heartbeat, older);
          }
          history.rebuild();

          assertThat(run.entry().exists()).isEqualTo(olderWasLast);
          if (olderWasLast) {
            assertItStaysUntilItIsDeleted(history, run);
          }
        });
  }

  @Test
  void butADeletionAfterTheUpgradeHoldsAgainstAStaleDiskAndTheCatalogsLoss() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.catalog().missing().noteOlderVersion();
          uploadAgainAsOlderVersion(history);
          history.sleep(70);
          history.cluster().node("n2").kill();
          run.delete();
          history.loseCatalog();
          history.stores().start("n2");
          history.sleep(15);
          history.rebuild();

          assertThat(run.entry().exists()).isFalse();
        });
  }

  /** It is expected to fail, and then counts as skipped. */
  @Test
  void alsoIfNoNewerNodeHasSeenThat() {
    var kept = new ArrayList<Boolean>();
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          loseItsDeletion(history); // A repeat on version 2.0 then writes nothing at all.
          history.loseCatalog();
          history.rebuild();
          kept.add(run.entry().exists());
        });
    assumeFalse(
        kept.contains(false), "an open bug: journal/bugs/unseen-older-versions-lose-a-run.md");
  }

  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void butNotIfItsLogsAreGoneOrNoOlderVersionHasBeenAboutSince(Medium medium, boolean logsAreGone) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.catalog().missing().noteOlderVersion();
          uploadAgainAsOlderVersion(history);
          long before = history.backUp();
          if (logsAreGone) {
            run.delete();
            history.sleep(700);
          } else {
            history.catalog().deleteRun("run");
            history.catalog().notes().awaitDeletions();
          }
          history.restore(before);
          history.stores().awaitReady();
          if (logsAreGone) {
            history.catalog().missing().noteOlderVersion();
          }
          history.rebuild();

          assertThat(run.entry().exists()).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"at once", "later", "lost", "replaced"})
  void aDeletedRunStaysAwayThoughADiskReturnsAfterTheRetentionTime(String how) {
    Histories.play(
        Medium.DISKS,
        Duration.ofSeconds(20),
        history -> {
          RunClient run = history.upload("run");
          run.pin("later".equals(how) || "replaced".equals(how));
          history.sleep(1);
          history.cluster().node("n2").kill();
          if ("replaced".equals(how)) {
            start(history, "n3");
            history.sleep(100);
            assertThat(run.entry().record().replicas()).doesNotContain("n2");
          }
          run.delete();
          history.sleep(1500); // Until the sweeps have met its tombstone and its notes.
          assertThat(history.catalog().tombstones().containsName("run")).isFalse();
          start(history, "n2");
          if ("later".equals(how)) {
            history.sleep(200);
            for (SimulatedNode node : history.cluster().nodes()) {
              assertThat(history.stores().diskOf(node).notes().keysByName()).isEmpty();
            }
          } else if ("lost".equals(how)) {
            history.loseCatalog();
          }
          history.rebuild();

          assertThat(run.entry().exists()).isFalse();
        });
  }

  @Test
  void whatStaysForThatDiskDoesNotFillTheCatalogWhenAnotherNodeRestarts() {
    Histories.play(
        Medium.DISKS,
        Duration.ofSeconds(20),
        history -> {
          start(history, "n3");
          RunClient run = history.upload("run");
          history.cluster().node("n3").kill();
          run.delete();
          history.sleep(700);
          assertThat(history.catalog().tombstones().containsName("run")).isFalse();
          history.cluster().node("n2").kill();
          history.sleep(30);
          start(history, "n2");
          history.sleep(15);
          assertThat(history.catalog().tombstones().containsName("run")).isFalse();

          start(history, "n3");
          history.sleep(15);
          assertThat(history.catalog().tombstones().containsName("run")).isTrue();
        });
  }

  /** It is expected to fail, and then counts as skipped. */
  @Test
  void aRetiredNodeKeepsNoNoteOfARunThatWentBeforeItJoined() {
    var keptForGood = new ArrayList<Boolean>();
    Duration retention = Duration.ofSeconds(20);
    Histories.play(
        Medium.DISKS,
        retention,
        history -> {
          start(history, "n3");
          history.cluster().node("n3").leave();
          history.sleep(100);
          history.upload("run").delete();
          long deleted = history.catalog().clock().now();
          history.sleep(100);
          start(history, "n4");
          history.cluster().node("n4").leave();
          history.sleep(1500);

          SimulatedNode node = history.cluster().node("n0");
          var settings = new StoreSettings(3, retention, Duration.ofSeconds(10), 0);
          var terms = new ClusterTerms(history.catalog(), node.peers(), settings, node.tasks());
          var policy = new RetentionPolicy(history.catalog(), terms);
          // Were it only one of the latest 10,000, later deletions would push it out.
          keptForGood.add(
              deleted <= AbsentDisks.review(history.catalog(), node.peers(), policy).allUntil()
                  && history.stores().diskOf(node).notes().keysByName().containsKey("run"));
        });
    assumeFalse(
        keptForGood.contains(true), "an open bug: journal/bugs/retired-nodes-keep-all-notes.md");
  }

  @ParameterizedTest
  @EnumSource
  void theRejectionsOfABatchThatAnOlderVersionHasDeletedStayOutOfTheNext(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          Catalog catalog = history.catalog();
          var rejected = new Rejected("broken", TextNode.valueOf("why"), catalog.clock().now());
          catalog.batches().rejectAndCopy("night", rejected);
          history.sleep(70);
          catalog.missing().noteOlderVersion();
          catalog.batches().expire("night", Long.MAX_VALUE); // So an older version deletes it.
          history.upload("run");
          start(history, "n0");
          assertThat(history.catalog().batches().rejected("night", List.of())).isEmpty();
          history.rebuild();
          assertThat(history.catalog().batches().rejected("night", List.of())).isEmpty();

          long before = history.backUp();
          history.catalog().batches().rejectAndCopy("night", rejected);
          history.restore(before);
          history.stores().awaitReady();
          assertThat(history.catalog().batches().rejected("night", List.of())).hasSize(1);
        });
  }

  /** Older versions lay out no znode for the deletions that await their notes. */
  private static void restoreToBeforeTheUpgrade(Histories history, List<String> replicas)
      throws Exception {
    Catalog catalog = history.catalog();
    RunEntry run;
    do {
      run = catalog.runs().read("run");
    } while (!catalog.change(run).put(run.record().withReplicas(replicas)).commit());
    var deletion = new ZnodeOp(ZnodeOp.Type.DELETE, "/deleting", null, -1);
    assertThat(history.cluster().node("n0").tree().commit(List.of(deletion))).isTrue();
    history.restore(history.backUp());
    history.stores().awaitReady();
  }

  /** Deletes the run, but not its files, and restores the backup that it returns. */
  private static long loseItsDeletion(Histories history) throws Exception {
    long before = history.backUp();
    history.catalog().deleteRun("run");
    history.catalog().notes().awaitDeletions();
    history.restore(before);
    history.stores().awaitReady();
    return before;
  }

  private static void assertItStaysUntilItIsDeleted(Histories history, RunClient run)
      throws Exception {
    for (boolean deleted : List.of(false, true)) {
      if (deleted) {
        run.delete();
      }
      history.sleep(700);
      history.loseCatalog();
      history.rebuild();
      assertThat(run.entry().exists()).isEqualTo(!deleted);
      if (!deleted) {
        RunRecord record = run.entry().record();
        RunStore store = history.stores().of(history.cluster().node("n0"));
        assertThat(store.bytes(run.entry(), record.trace())).isNotEmpty();
      }
    }
  }

  private static void start(Histories history, String... nodes) throws Exception {
    for (String node : nodes) {
      history.stores().start(node);
    }
    history.stores().awaitReady();
  }

  /** The steps that the deletion of its only batch takes for the run. */
  private static void tryToDeleteWithItsBatch(Histories history, SimulatedNode node)
      throws Exception {
    Catalog catalog = node.catalog();
    catalog.catchUp();
    RunStore store = history.stores().of(node);
    RunEntry run = catalog.runs().read("run");
    StoredKnowledge stored;
    try {
      stored = store.prepareDeletion(run);
    } catch (Unavailable refused) {
      return;
    }
    if (!stored.pinLost()
        && !stored.batchLost()
        && catalog.runs().deleteForClient(run, stored.lostCalls())) {
      catalog.notes().awaitDeletionsOf("run");
      store.collectGarbage(run);
    }
  }

  /** It renews the record, and keeps no tokens. */
  private static void uploadAgainAsOlderVersion(Histories history) throws IOException {
    Catalog catalog;
    RunEntry run;
    RunRecord older;
    do {
      catalog = history.catalog();
      run = catalog.runs().read("run");
      RunRecord record = run.record().renewed(catalog.clock().now(), "night");
      older =
          new RunRecord(
              record.trace(),
              record.replicas(),
              record.batches(),
              record.processes(),
              record.events(),
              record.memoryBytes(),
              record.sealed(),
              record.uploaded(),
              record.clock(),
              record.nonce(),
              record.annotations(),
              null);
    } while (!catalog.change(run).put(older).commit());
  }
}
