package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.MissingRuns;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog that has gone back in time shows no batch without its runs, from the first moment. */
@Isolated
class MissingRunsTest {
  @ParameterizedTest
  @EnumSource
  void aBatchAndANameWaitForTheRebuild(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("early");
          long before = history.backUp();
          String logs = history.upload("late").entry().record().trace().hash();
          history.sleep(5);
          restore(history, before);
          for (int seconds : new int[] {0, 10, 700}) {
            history.sleep(seconds);
            assertRefused(history, "night");
            assertThatThrownBy(() -> missing(history).requireNoOtherLogs("late", "other"))
                .hasMessageContaining("cluster rebuild");
          }
          missing(history).requireWholeBatch("another");
          missing(history).requireNoOtherLogs("late", logs);
          missing(history).requireNotLost("new");
          history.rebuild();
          missing(history).requireWholeBatches();
        });
  }

  @ParameterizedTest
  @EnumSource
  void soDoesABatchThatAKnownRunHadJoined(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          Catalog catalog = history.catalog();
          RunEntry entry;
          do {
            entry = run.entry();
          } while (!catalog.change(entry).put(entry.record().renewed(0, "next")).commit());
          history.sleep(5);
          restore(history, before);
          history.sleep(10);
          assertRefused(history, "next");
          missing(history).requireWholeBatch("night");
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRunThatARebuildCannotBringBackHoldsNothingUpAfterwards(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          String logs = run.entry().record().trace().hash();
          history.sleep(5);
          do {
            restore(history, before);
            history.sleep(10);
          } while (history.upload("run").entry().record().trace().hash().equals(logs));
          assertRefused(history, "night");
          assertThat(history.stores().rebuild().problems()).isNotEmpty();
          history.stores().start("n0");
          history.stores().awaitReady();
          missing(history).requireWholeBatches();
        });
  }

  @Test
  void anOldDiskWithARunWhoseDeletionIsForgottenHoldsNothingUp() {
    Histories.play(
        Medium.DISKS,
        Duration.ofSeconds(20),
        history -> {
          RunClient run = history.upload("run");
          run.pin(true);
          history.cluster().node("n2").leave();
          run.delete();
          while (history.catalog().tombstones().containsName("run")) {
            history.sleep(60);
          }
          history.stores().start("n2");
          history.stores().awaitReady();
          missing(history).requireWholeBatches();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void besideVersionOneARebuildReportsAClashOnlyWithARunThatWasLost(boolean lost) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.cluster().start("old", "");
          history.sleep(70);
          long before = history.backUp();
          RunClient run = history.upload("run");
          Blob first = run.entry().record().trace();
          history.sleep(5);
          if (lost) {
            history.cluster().node("old").leave();
            restore(history, before);
            history.cluster().start("old", "");
          }
          do {
            while (run.entry().exists() && !history.catalog().runs().delete(run.entry())) {
              history.sleep(1);
            }
            // Version 1.0 leaves none.
            var tombstone = new ZnodeOp(ZnodeOp.Type.DELETE, "/deleted/8b/run", null, -1);
            history.cluster().node("n0").tree().commit(List.of(tombstone));
            run.upload();
            history.sleep(5);
          } while (run.entry().record().trace().equals(first));
          history.cluster().node("old").leave();
          history.sleep(5);

          List<String> problems =
              history
                  .stores()
                  .rebuild(history.cluster().node("n0"), Optional.empty(), false)
                  .problems();

          run.assertReadable();
          assertThat(problems).allMatch(problem -> problem.contains("other logs"));
          assertThat(problems.isEmpty()).isEqualTo(!lost);
        });
  }

  /** That the catalog has had a run, and has it no more, is no reason to leave it out. */
  @Test
  void aRunComesBackThatVersionOneHasDeletedAndAcknowledgedAgain() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.cluster().start("old", "");
          history.sleep(70);
          RunClient run = history.upload("run");
          history.sleep(5);
          RunRecord first = run.entry().record();
          // Version 1.0 leaves no tombstone, and writes no manifest.
          var manifest = history.catalog().archive().manifest("run").orElseThrow();
          var tree = history.cluster().node("old").tree();
          while (!history.catalog().runs().delete(run.entry())) {
            history.sleep(1);
          }
          tree.commit(List.of(new ZnodeOp(ZnodeOp.Type.DELETE, "/deleted/8b/run", null, -1)));
          long deleted = history.backUp();
          byte[] again = CatalogJson.toBytes(first.withNonce(first.nonce() + 1));
          assertThat(
                  tree.commit(List.of(new ZnodeOp(ZnodeOp.Type.CREATE, "/runs/8b/run", again, -1))))
              .isTrue();
          assertThat(run.entry().exists()).isTrue();
          history.cluster().node("old").leave();
          restore(history, deleted);
          assertThat(history.catalog().tombstones().hasHad(manifest)).isTrue();

          history.stores().rebuild(history.cluster().node("n0"), Optional.empty(), false);

          run.assertReadable();
          assertThat(history.catalog().batches().runs("night")).contains("run");
        });
  }

  /** Version 1.0 leaves no tombstone. */
  @Test
  void aRunThatANodeOfAnOlderVersionHasDeletedIsNotMissed() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          history.cluster().start("old", "");
          history.sleep(5);
          history.cluster().node("n0").leave();
          Catalog catalog = history.cluster().node("n1").catalog();
          catalog.deleteRun("run");
          while (catalog.tombstones().containsName("run")) {
            catalog.tombstones().expireSome(Long.MAX_VALUE);
          }
          history.cluster().node("old").leave();
          history.sleep(200);
          history.stores().start("n0");
          history.stores().awaitReady();
          missing(history).requireWholeBatches();
          missing(history).requireNotLost("run");

          long before = history.backUp();
          history.upload("late");
          restore(history, before);
          assertRefused(history, "night");
        });
  }

  @ParameterizedTest
  @EnumSource
  void whatIsStoredJustAfterTheLastOlderNodeHasLeftIsMissed(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.cluster().start("old", "");
          history.sleep(5);
          history.cluster().node("old").leave();
          history.sleep(2);
          long before = history.backUp();
          history.upload("late");
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), now(history));
          history.catalog().batches().rejectAndCopy("other", rejected);
          restore(history, before);
          assertRefused(history, "night");
          assertThat(history.catalog().batches().hasRejections("other")).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsARunThatIsStoredBesideAnOlderNode(boolean leavesTombstones) {
    var missed = new AtomicBoolean();
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          missing(history).noteOlderVersion(leavesTombstones);
          long before = history.backUp();
          history.upload("late");
          restore(history, before);
          missed.set(catchThrowable(() -> missing(history).requireWholeBatch("night")) != null);
        });
    assertThat(missed).isTrue();
  }

  /** The node that is away has the manifest, and all happens in one tick. */
  @Test
  void butNotOneThatVersionOneHasDeletedThen() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          missing(history).noteOlderVersion(false);
          history.upload("run");
          history.sleep(2);
          history.cluster().node("n2").leave();
          assertThat(history.catalog().deleteRun("run")).isPresent();
          while (history.catalog().tombstones().containsName("run")) {
            history.catalog().tombstones().expireSome(Long.MAX_VALUE);
          }
          missing(history).noteOlderVersion(false);
          history.stores().start("n2");
          history.stores().awaitReady();

          missing(history).requireWholeBatches();
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void aNewBatchsRejectionBesideAnOlderNodeIsBackUnlessThatHasDeletedIt(
      Medium medium, boolean restored) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          missing(history).noteOlderVersion(true);
          long before = history.backUp();
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), now(history));
          history.catalog().batches().rejectAndCopy("night", rejected);
          if (restored) {
            restore(history, before);
          }
          assertThat(history.catalog().batches().hasRejections("night")).isTrue();

          // An older version leaves no sign of that.
          String path = SharedRecords.PATHS.get(1).replace("*", "night") + "/broken";
          var deletion = new ZnodeOp(ZnodeOp.Type.DELETE, path, null, -1);
          assertThat(history.cluster().node("n0").tree().commit(List.of(deletion))).isTrue();
          restore(history, history.backUp());
          assertThat(history.catalog().batches().hasRejections("night")).isFalse();
        });
  }

  /** The older node is seen in later ticks, before any node that can read the note is back. */
  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void soItIsForANodeThatStartsLate(Medium medium, boolean restored) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          missing(history).noteOlderVersion(true);
          long before = history.backUp();
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), now(history));
          history.catalog().batches().rejectAndCopy("night", rejected);
          if (!restored) {
            String path = SharedRecords.PATHS.get(1).replace("*", "night") + "/broken";
            var deletion = new ZnodeOp(ZnodeOp.Type.DELETE, path, null, -1);
            assertThat(history.cluster().node("n0").tree().commit(List.of(deletion))).isTrue();
            history.catalog().batches().expire("night", 0);
            assertThat(history.catalog().batches().names()).isEmpty();
            before = history.backUp();
          }
          List<SimulatedNode> nodes = history.cluster().nodes();
          for (SimulatedNode node : nodes) {
            node.kill();
          }
          history.restore(before);
          SimulatedNode early = history.cluster().start("early", "");
          for (int tick = 0; tick < 3; tick++) {
            early.catalog().clock().advance(Duration.ofMinutes(1));
            history.sleep(61);
          }
          assertThat(early.catalog().clock().now()).isGreaterThan(rejected.clock());
          early.catalog().missing().noteOlderVersion(true);
          early.leave();
          for (SimulatedNode node : nodes) {
            history.stores().start(node.id());
          }
          history.stores().awaitReady();

          assertThat(history.catalog().batches().hasRejections("night")).isEqualTo(restored);
        });
  }

  private static long now(Histories history) throws Unavailable {
    return history.catalog().clock().now();
  }

  /** Or the night would be checked against the text before the edit, for good. */
  @ParameterizedTest
  @EnumSource
  void aSuitesLostEditIsBackBeforeTheNodesServe(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.catalog().suites().put("suite", "first");
          long before = history.backUp();
          history.sleep(5);
          history.catalog().suites().put("suite@v2", "edited");
          restore(history, before);
          assertThat(history.catalog().suites().read("suite@v2")).contains("edited");
        });
  }

  /** Or the uploads that follow would make a batch that passes. */
  @ParameterizedTest
  @EnumSource
  void soIsABatchThatHadOnlyARejection(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
          history.catalog().batches().rejectAndCopy("deleted", rejected);
          history.catalog().deleteBatch("deleted");
          long before = history.backUp();
          history.catalog().batches().rejectAndCopy("night", rejected);
          restore(history, before);
          assertThat(history.catalog().batches().names()).containsExactly("night");
          assertThat(history.catalog().batches().rejected("night", List.of())).hasSize(1);
        });
  }

  /** Or a gate would pass the failure. */
  @ParameterizedTest
  @EnumSource
  void soIsTheEndOfAMute(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.catalog().issues().change("suite", "issue.mute", TextNode.valueOf("muted"), 1);
          long before = history.backUp();
          history.sleep(5);
          history.catalog().issues().change("suite", "issue.mute", TextNode.valueOf("not"), 2);
          restore(history, before);
          assertThat(history.catalog().issues().of("suite").get("issue.mute").issue().asText())
              .isEqualTo("not");
        });
  }

  @Test
  void moreLostRunsThanCanBeListedAreMissedToo() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunRecord record = history.upload("run").entry().record();
          List<RunManifest> lost =
              IntStream.range(1000, 4000).mapToObj(i -> RunManifest.of("run" + i, record)).toList();
          missing(history).note(lost, Histories.FORTNIGHT);
          assertThatThrownBy(() -> missing(history).requireNoOtherLogs("run3999", "other"))
              .hasMessageContaining("cluster rebuild");
          history.rebuild();
          missing(history).requireNoOtherLogs("run3999", "other");
        });
  }

  @Test
  void theSweepMissesARunOfTheLastMomentWhichTheBucketsCountDoesNotShow() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          history.sleep(5);
          long before = history.backUp();
          history.upload("late");
          restore(history, before);
          history.sleep(10);
          assertRefused(history, "night");
        });
  }

  /** A node may have seen the catalog behind just before a rebuild ended. */
  @Test
  void aSurveyEndsThoughTheCatalogHasCaughtUp() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          missing(history).beginSurvey(1);
          history.sleep(30);
          missing(history).requireWholeBatches();
        });
  }

  /** Returns as soon as the nodes serve. */
  private static void restore(Histories history, long backup) throws InterruptedException {
    history.restore(backup);
    while (!history.cluster().nodes().stream()
        .allMatch(node -> node.isKilled() || history.stores().isReady(node))) {
      history.cluster().clock().sleep(Duration.ofMillis(1));
    }
  }

  private static MissingRuns missing(Histories history) throws Unavailable {
    return history.catalog().missing();
  }

  private static void assertRefused(Histories history, String batch) throws IOException {
    MissingRuns missing = missing(history);
    assertThatThrownBy(() -> missing.requireWholeBatch(batch))
        .hasMessageContaining("cluster rebuild");
  }
}
