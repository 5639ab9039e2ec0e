package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogListener;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.MissingRuns;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Until its rebuild, a restored catalog shows nothing that would deny a call which it has lost. */
@Isolated
class LostCallsTest {
  private static final List<String> CHANGED =
      List.of("deleted", "pinned", "unpinned", "tagged", "left", "asked", "cancelled", "decided");

  @ParameterizedTest
  @EnumSource
  void eachKindOfCallIsMissedFromTheFirstMomentAndHoldsUpNothingElse(Medium medium) {
    play(
        medium,
        history -> {
          var runs = new ArrayList<RunClient>();
          for (String name : CHANGED) {
            runs.add(new RunClient(history.cluster(), history.stores(), name));
            runs.getLast().uploadInto(name);
          }
          history.upload("same").publish();
          runs.get(2).pin(true);
          runs.get(4).uploadAgainTo("other");
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
          history.catalog().batches().rejectAndCopy("rejected", rejected);
          history.sleep(5);
          long before = history.backUp();
          runs.get(0).delete();
          runs.get(1).pin(true);
          runs.get(2).pin(false);
          runs.get(3).tag(Map.of("key", "value"));
          runs.get(4).leave("other");
          runs.get(5).ask();
          cancel(history, "cancelled");
          runs.get(7).publish();
          history.catalog().deleteBatch("rejected");
          history.sleep(5);
          restore(history, before);

          MissingRuns missing = history.catalog().missing();
          for (int seconds : new int[] {0, 30, 700}) {
            history.sleep(seconds);
            CHANGED.forEach(run -> assertRefused(() -> missing.requireWholeRun(run)));
            for (String batch :
                List.of("deleted", "tagged", "other", "cancelled", "decided", "rejected")) {
              assertRefused(() -> missing.requireWholeBatch(batch));
            }
            assertRefused(() -> missing.requireUndeleted(runs.getFirst().entry()));
            assertRefused(() -> missing.requireChecks(checkOf("decided")));
            assertRefused(() -> missing.requireTurnsOf(checkOf("cancelled")));
            assertRefused(missing::requireAllRuns);
          }
          missing.requireWholeRun("same");
          missing.requireUndeleted(runs.get(1).entry());
          missing.requireChecks(checkOf("asked"));
          missing.requireTurnsOf(checkOf("decided"));
          for (String batch : List.of("night", "pinned", "asked", "left")) {
            missing.requireWholeBatch(batch);
          }

          history.rebuild();
          history.stores().start("n1");
          history.stores().awaitReady();
          history.sleep(30);
          assertNothingRefused(history, CHANGED);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aQueryIsMissedThoughOnlyItsNoteTellsOfIt(Medium medium) {
    play(
        medium,
        history -> {
          RunEntry run = history.upload("run").entry();
          long before = history.backUp();
          CheckId query = CheckId.adHoc("run", "key");
          history.catalog().notes().awaitQuery(run, query, "question");
          history.sleep(5);
          restore(history, before);
          history.sleep(30);
          assertRefused(() -> history.catalog().missing().requireChecks(List.of(query)));
          history.catalog().missing().requireChecks(checkOf("run"));
        });
  }

  @ParameterizedTest
  @EnumSource
  void theSameLogsDoNotPassForTheRunThatWasLostWithItsPin(Medium medium) {
    play(
        medium,
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          run.pin(true);
          history.sleep(5);
          restore(history, before);
          history.sleep(30);
          run.uploadAgain();
          assertRefused(() -> history.catalog().missing().requireCurrent(run.entry()));
          run.uploadAgainTo("other");
          assertRefused(() -> history.catalog().missing().requireAllRunsOf("other"));
          history.rebuild();
          run.assertAsAcknowledged();
          assertNothingRefused(history, List.of("run"));
        });
  }

  @ParameterizedTest
  @EnumSource
  void theFirstMuteOfAnIssueIsBackBeforeTheNodesServe(Medium medium) {
    play(
        medium,
        history -> {
          long before = history.backUp();
          history.sleep(5);
          history.catalog().issues().change("suite", "issue.mute", TextNode.valueOf("muted"), 1);
          restore(history, before);
          assertThat(history.catalog().issues().of("suite")).containsKey("issue.mute");
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRejectionThatIsPutBackDoesNotBringItsDeletedBatchBack(Medium medium) {
    play(
        medium,
        history -> {
          long before = history.backUp();
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
          history.catalog().batches().rejectAndCopy("night", rejected);
          history.catalog().deleteBatch("night");
          history.sleep(5);
          for (String node : List.of("n1", "n2")) {
            history.cluster().node(node).kill();
          }
          restore(history, before);
          history.sleep(30);
          assertRefused(() -> history.catalog().missing().requireWholeBatch("night"));
        });
  }

  @Test
  void anEarlierRunOfItsNameThatWasOnceMissedHidesNoLostRun() {
    play(
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          RunManifest first = history.catalog().archive().manifest("run").orElseThrow();
          RunManifest missed = RunManifest.of("run", first.record().renewed(0, "lost"));
          history.catalog().missing().note(List.of(missed), Histories.FORTNIGHT);
          run.delete();
          long before = history.backUp();
          run.upload();
          restore(history, before);
          assertRefused(() -> history.catalog().missing().requireWholeRun("run"));
        });
  }

  @Test
  void aDiskThatHasMissedAllThoseCallsHoldsUpNoSoundCluster() {
    play(
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          RunClient reused = history.upload("reused");
          run.pin(true);
          run.tag(Map.of("key", "old"));
          run.uploadAgainTo("other");
          reused.ask();
          history.sleep(5);
          history.cluster().node("n2").leave();
          run.pin(false);
          for (int i = 0; i < 70; i++) {
            run.tag(Map.of("key", "new" + i));
          }
          run.leave("other");
          history.catalog().deleteBatch("other");
          reused.uploadAgainTo("other");
          run.publish();
          reused.delete();
          reused.upload();
          history.stores().start("n2");
          history.stores().awaitReady();
          assertNothingRefused(history, List.of("run", "reused"));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatHasMissedMoreBatchesThanARunRecalls(boolean goesWithTheLast) {
    play(
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("first");
          history.sleep(5);
          history.cluster().node("n2").leave();
          history.sleep(130);
          run.leave("first");
          for (int i = 0; i < 100; i++) {
            run.uploadAgainTo("later" + i);
            run.leave("later" + i);
          }
          while (goesWithTheLast && run.entry().exists()) {
            history.catalog().runs().deleteForClient(run.entry(), List.of());
          }
          history.stores().start("n2");
          history.stores().awaitReady();
          assertNothingRefused(history, List.of("run"));
        });
  }

  /** The note stays for as long as a disk is away, and the catalog forgets the deletion. */
  @Test
  void norDoesTheNoteOfADeletionThatAnUploadHasOvertakenLongAgo() {
    Histories.play(
        Medium.DISKS,
        Duration.ofMinutes(1),
        history -> {
          Catalog catalog = history.catalog();
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
          catalog.batches().rejectAndCopy("night", rejected);
          InvocationHandler stopping =
              (_, method, _) -> {
                if ("noted".equals(method.getName())) {
                  throw new Unavailable("slow");
                }
                return null;
              };
          Class<?>[] listener = {CatalogListener.class};
          catalog.addListener(
              (CatalogListener)
                  Proxy.newProxyInstance(getClass().getClassLoader(), listener, stopping));
          assertThatThrownBy(() -> catalog.deleteBatch("night")).hasMessage("slow");
          history.upload("run").pin(true);
          history.cluster().node("n2").leave();
          history.sleep(100);
          while (!catalog.tombstones().clearedOf("night").isEmpty()) {
            catalog.tombstones().expireSome(Long.MAX_VALUE);
          }
          history.stores().start("n2");
          history.stores().awaitReady();
          assertNothingRefused(history, List.of("run"));
        });
  }

  /** The restored clock is behind the manifest's, by as much as the backup was old. */
  @Test
  void aRunThatARebuildHasGivenUpIsNotMissedAgainLater() {
    Duration retention = Duration.ofMinutes(1);
    Histories.play(
        Medium.DISKS,
        retention,
        history -> {
          RunClient run = history.upload("run");
          RunRecord record = run.entry().record();
          run.pin(true);
          long later = history.catalog().clock().now() + retention.toMillis();
          RunManifest asked = RunManifest.of("run", record);
          asked.checks().put("clashing", CheckRecord.pending(null, null));
          List<RunManifest> lost =
              List.of(RunManifest.of("lost", record.renewed(later, null)), asked);
          history.catalog().missing().note(lost, retention);
          history.rebuild();
          for (int i = 0; i < 8; i++) {
            history.sleep(20);
            history.catalog().missing().note(lost, retention);
            assertNothingRefused(history, List.of("lost", "run"));
          }
        });
  }

  @Test
  void onceALossIsKnownNothingIsShownUntilEnoughDisksHaveBeenCompared() {
    play(
        Medium.DISKS,
        history -> {
          history.upload("early");
          history.sleep(5);
          long before = history.backUp();
          history.upload("late");
          history.sleep(5);
          history.cluster().node("n1").kill();
          history.cluster().node("n2").kill();
          restore(history, before);
          assertRefused(() -> history.catalog().missing().requireWholeRun("early"));
          assertRefused(() -> history.catalog().suites().recall());
          history.stores().start("n1");
          history.stores().awaitReady();
          history.catalog().missing().requireWholeRun("early");
          history.catalog().suites().recall();
        });
  }

  @Test
  void aNodeThatHadFoundNothingIsAskedAgain() {
    play(
        Medium.DISKS,
        history -> {
          long before = loseWhatOnlyAbsentNodesKnow(history);
          restore(history, before);
          history.stores().start("n2");
          history.stores().awaitReady();
          history.sleep(5);
          history.catalog().missing().requireHeard();
          assertRefused(() -> history.catalog().missing().requireWholeRun("run"));
        });
  }

  @Test
  void aNodeThatKnowsNothingWaitsForThoseThatAreStartingToo() {
    play(
        Medium.DISKS,
        history -> {
          loseWhatOnlyAbsentNodesKnow(history);
          history.cluster().clock().sleep(Duration.ofMillis(500));
          assertThat(history.stores().isReady(history.cluster().node("n0"))).isFalse();
          history.stores().start("n1");
          history.stores().start("n2");
          while (!history.stores().isReady(history.cluster().node("n0"))) {
            history.cluster().clock().sleep(Duration.ofMillis(1));
          }
          assertRefused(() -> history.catalog().missing().requireWholeRun("run"));
        });
  }

  /** Expected to fail: journal/bugs/loss-is-unknown-until-a-disk-shows-it.md. */
  @Test
  void aCallIsMissedThoughAllThatKnowOfItAreDown() {
    var refusals = new ArrayList<Throwable>();
    play(
        Medium.DISKS,
        history -> {
          restore(history, loseWhatOnlyAbsentNodesKnow(history));
          refusals.add(catchThrowable(() -> history.catalog().missing().requireWholeRun("run")));
        });
    assumeFalse(refusals.contains(null), "an open bug: the run is shown without its pin");
  }

  /** The latest catalog would undo it, since a copy's deletions must not reach the owner. */
  @Test
  void aCatalogThatIsBehindItsBucketTakesNoDeletionUntilItIsRebuilt() {
    play(
        Medium.BUCKET,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          run.tag(Map.of("key", "value"));
          history.sleep(10);
          long latest = history.backUp();
          restore(history, before);
          for (SimulatedNode node : history.cluster().nodes()) {
            assertRefused(history.stores().of(node)::requireLastingDeletions);
          }
          history.rebuild();
          for (SimulatedNode node : history.cluster().nodes()) {
            history.stores().of(node).requireLastingDeletions();
          }
          run.delete();
          history.restore(latest);
          history.sleep(30);
          history.rebuild();
          assertThat(run.entry().exists()).isFalse();
        });
  }

  /** The sweep has found the catalog level, and is about to judge the provisional notes. */
  @Test
  void aSweepThatARestoreOvertakesKeepsTheNoteOfADeletion() {
    play(
        Medium.BUCKET,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          history.sleep(10);
          restore(history, before);
          run.delete();
          var waiting = new AtomicBoolean();
          var restored = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (_, key, _) -> {
                    while ("provisional/".equals(key) && !restored.get()) {
                      waiting.set(true);
                      history.cluster().clock().sleep(Duration.ofMillis(10));
                    }
                  });
          history.rebuild();
          while (!waiting.get()) {
            history.sleep(1);
          }
          history.cluster().zooKeeper().restore(before);
          restored.set(true);
          history.sleep(30);
          history.rebuild();
          assertThat(run.entry().exists()).isFalse();
        });
  }

  /** Only n0 is up afterwards. Returns the state before the pin that it has missed. */
  private static long loseWhatOnlyAbsentNodesKnow(Histories history) throws Exception {
    RunClient run = history.upload("run");
    history.sleep(5);
    long before = history.backUp();
    history.cluster().node("n0").leave();
    SimulatedNode node = history.cluster().node("n1");
    node.catalog().catchUp();
    for (boolean done = false; !done; ) {
      RunEntry entry = node.catalog().runs().read(run.name());
      var pinned = history.stores().of(node).preparePin(entry, true);
      done = node.call(() -> node.catalog().change(entry).put(pinned).commit());
    }
    history.cluster().node("n1").kill();
    history.cluster().node("n2").kill();
    history.restore(before);
    history.stores().start("n0");
    return before;
  }

  @ParameterizedTest
  @EnumSource
  void aRejectionThatIsPutBackIsNotShownIfItsBatchWasDeletedSince(Medium medium) {
    play(
        medium,
        history -> {
          history.upload("run");
          history.sleep(5);
          long before = history.backUp();
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
          history.catalog().batches().rejectAndCopy("deleted", rejected);
          history.catalog().deleteBatch("deleted");
          history.sleep(5);
          // Only one node compares its disk, as in a cluster of one.
          history.cluster().node("n1").kill();
          history.cluster().node("n2").kill();
          restore(history, before);
          history.sleep(1);

          if (history.catalog().batches().read("deleted").isPresent()) {
            assertRefused(() -> history.catalog().missing().requireWholeBatch("deleted"));
          }
        });
  }

  @Test
  void aBatchIsNotDeletedWhileOneOfItsRunsStandsInForALostOne() {
    play(
        Medium.DISKS,
        history -> {
          history.upload("other");
          history.sleep(5);
          long before = history.backUp();
          RunRecord lost = history.upload("run").entry().record();
          history.sleep(5);
          restore(history, before);
          Catalog catalog = history.catalog();
          RunRecord anew =
              new RunRecord(
                  lost.trace(),
                  lost.replicas(),
                  List.of("again"),
                  1,
                  1,
                  1,
                  true,
                  lost.uploaded(),
                  0,
                  1);
          while (!catalog.runs().read("run").exists()) {
            catalog.change(catalog.runs().read("run")).put(anew).commit();
            catalog.catchUp();
          }

          assertRefused(() -> catalog.missing().requireAllRunsOf("again"));
          catalog.missing().requireAllRunsOf("another");
        });
  }

  @ParameterizedTest
  @EnumSource
  void norWhileOnlyALostDeletionLeavesItsRunInAnotherBatch(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          history.sleep(5);
          long before = history.backUp();
          run.leave("other");
          history.catalog().deleteBatch("other");
          history.catalog().missing().requireDeletable("night");
          history.sleep(5);
          restore(history, before);
          history.sleep(30);

          assertRefused(() -> history.catalog().missing().requireDeletable("night"));
          history.catalog().missing().requireDeletable("other");
          history.rebuild();
          history.catalog().missing().requireDeletable("night");
        });
  }

  private static void cancel(Histories history, String run) throws IOException {
    Catalog catalog;
    CheckEntry check;
    do {
      catalog = history.catalog();
      check = catalog.checks().read(checkOf(run).getFirst()).orElseThrow();
    } while (!catalog
        .change(catalog.runs().read(run))
        .update(check, check.record().withStatuses("c").with(null))
        .commit());
    catalog.archive().awaitManifests(List.of(run));
  }

  private static List<CheckId> checkOf(String run) {
    return List.of(new CheckId(run, "suite"));
  }

  private static void play(Medium medium, Histories.Scenario scenario) {
    Histories.play(medium, Histories.FORTNIGHT, scenario);
  }

  /** Returns as soon as the nodes serve. */
  private static void restore(Histories history, long backup) throws InterruptedException {
    history.cluster().zooKeeper().restore(backup);
    do {
      history.cluster().clock().sleep(Duration.ofMillis(1));
    } while (!history.cluster().nodes().stream()
        .allMatch(node -> node.isKilled() || history.stores().isReady(node)));
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining("cluster rebuild");
  }

  private static void assertNothingRefused(Histories history, List<String> runs)
      throws Unavailable {
    MissingRuns missing = history.catalog().missing();
    missing.requireWholeBatches();
    missing.requireAllRuns();
    for (String run : runs) {
      missing.requireWholeRun(run);
    }
  }
}
