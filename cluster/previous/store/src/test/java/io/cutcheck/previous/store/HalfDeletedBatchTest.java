package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.MarkTable;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The catalog is lost or restored while a batch is being deleted. */
@Isolated
class HalfDeletedBatchTest {
  @ParameterizedTest
  @EnumSource
  void theRebuildDeletesTheRest(Medium medium) {
    for (boolean restored : List.of(true, false)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            RunClient first = history.upload("first");
            RunClient second = history.upload("second");
            RunClient shared = history.upload("shared");
            shared.uploadAgainTo("other");
            reject(history, "broken");
            history.catalog().bindings().bind("night", "suite", "suite");
            long before = restored ? history.backUp() : 0;
            begin(history, arrival(history));
            Catalog catalog = history.catalog();
            assertThat(catalog.runs().deleteForClient(first.entry(), List.of())).isTrue();
            catalog.notes().awaitDeletions();

            for (int losses = 0; losses < 2; losses++) {
              history.restore(before);
              history.rebuild();

              assertThat(history.catalog().batches().names()).containsExactly("other");
              assertThat(history.catalog().bindings().read("night", "suite")).isEmpty();
              assertThat(second.entry().exists()).isFalse();
              assertThat(shared.entry().record().batches()).containsExactly("other");
            }
          });
    }
  }

  /** Nodes serve while a restored catalog is rebuilt. It may be older than the batch. */
  @ParameterizedTest
  @EnumSource
  void nobodyIsShownTheHalfMeanwhile(Medium medium) {
    for (boolean hasBatch : List.of(true, false)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            new RunClient(history.cluster(), history.stores(), "earlier").uploadInto("other");
            long earlier = history.backUp();
            RunClient first = history.upload("first");
            history.upload("second");
            long before = hasBatch ? history.backUp() : earlier;
            begin(history, arrival(history));
            Catalog catalog = history.catalog();
            assertThat(catalog.runs().deleteForClient(first.entry(), List.of())).isTrue();
            catalog.notes().awaitDeletions();
            history.restore(before);
            history.sleep(30);
            var halves = new AtomicInteger();
            history
                .cluster()
                .node("n0")
                .tasks()
                .repeat(
                    "a reader",
                    Duration.ofMillis(1),
                    () -> halves.addAndGet(showsHalf(catalog) ? 1 : 0));

            history.rebuild();

            assertThat(halves).hasValue(0);
            history.catalog().missing().requireWholeBatches();
          });
    }
  }

  private static boolean showsHalf(Catalog catalog) {
    try {
      catalog.catchUp();
      List<String> runs = catalog.batches().runs("night");
      catalog.missing().requireWholeBatch("night");
      return runs.size() == 1 && runs.equals(catalog.batches().runs("night"));
    } catch (Unavailable refused) {
      return false;
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatIsPinnedOrHasComeSinceStays(Medium medium) {
    for (boolean restored : List.of(true, false)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            history.upload("going");
            RunClient pinned = history.upload("pinned");
            RunClient unpinned = history.upload("unpinned");
            RunClient again = history.upload("again");
            RunClient overtaking = history.upload("overtaking");
            long before = restored ? history.backUp() : 0;
            pinned.pin(true);
            unpinned.pin(true);
            CallArrival call = arrival(history);
            history
                .catalog()
                .marks()
                .announce(arrival(history), CallIntent.upload("overtaking", "night"));
            overtaking.uploadAgain();
            begin(history, call);
            unpinned.pin(false);
            again.uploadAgain();
            RunClient fresh = history.upload("new");
            reject(history, "broken");
            history.restore(before);
            history.rebuild();
            history.sleep(60);

            for (RunClient run : List.of(pinned, unpinned, again, overtaking, fresh)) {
              run.assertAsAcknowledged();
            }
            assertThat(history.catalog().runs().names()).doesNotContain("going");
            assertThat(history.catalog().batches().hasRejections("night")).isTrue();
          });
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DISKS,stored elsewhere",
    "BUCKET,stored elsewhere",
    "DISKS,stored elsewhere before the note",
    "DISKS,unpinned",
    "DISKS,without tokens and stored elsewhere"
  })
  void whatStaysThoughNobodyHasMeantItForTheBatchDoesNotPass(Medium medium, String how) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("going");
          RunClient run =
              how.startsWith("without")
                  ? uploadWithoutTokens(history, "run")
                  : history.upload("run");
          CallArrival call = arrival(history);
          if (how.endsWith("before the note")) {
            history.catalog().marks().announce(arrival(history), CallIntent.upload("run", "other"));
            run.uploadAgainTo("other");
          }
          begin(history, call);
          if ("unpinned".equals(how)) {
            run.pin(true);
            run.pin(false);
          } else if (how.endsWith("elsewhere")) {
            run.uploadAgainTo("other");
          }
          history.loseCatalog();
          history.rebuild();

          run.assertAsAcknowledged();
          assertThat(history.catalog().batches().runs("night")).containsExactly("run");
          assertThat(history.catalog().batches().hasRejections("night")).isTrue();
        });
  }

  @Test
  void butANightThatWasSentAgainDoes() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient again = history.upload("again");
          RunClient pinned = history.upload("pinned");
          begin(history, arrival(history));
          pinned.pin(true);
          again.uploadAgain();
          again.uploadAgainTo("other");
          history.upload("new").uploadAgainTo("other");
          history.loseCatalog();
          history.rebuild();

          assertThat(history.catalog().batches().runs("night")).hasSize(3);
          assertThat(history.catalog().batches().hasRejections("night")).isFalse();
        });
  }

  /** Just after a rebuild, a node still takes the catalog to be behind its bucket. */
  @Test
  void aSweepKeepsTheProvisionalNoteOfOneThatIsUnderWay() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          RunClient first = history.upload("first");
          history.upload("second");
          long before = history.backUp();
          history.sleep(10);
          history.restore(before);
          history.sleep(10);
          // That moment is short, so the note is made before the rebuild, and arrives after it.
          CallArrival call = arrival(history);
          var puts = new ArrayList<Runnable>();
          history
              .bucket()
              .setGateway(
                  (verb, key, effect) -> {
                    if ("PUT".equals(verb) && key.startsWith("provisional/")) {
                      puts.add(effect);
                      throw new Unavailable("held back");
                    }
                  });
          assertThatThrownBy(() -> begin(history, call)).hasMessageContaining("held back");
          history.bucket().setGateway((_, _, _) -> {});
          history.rebuild();
          history.catalog().batchDeletions().decide("night", call);
          puts.forEach(Runnable::run);
          assertThat(history.catalog().runs().deleteForClient(first.entry(), List.of())).isTrue();
          history.catalog().notes().awaitDeletions();
          history.sleep(600);
          history.loseCatalog();
          history.rebuild();

          assertThat(history.catalog().batches().names()).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void oneThatHasEndedIsNotTakenUp(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient spared = history.upload("spared");
          CallArrival call = arrival(history);
          begin(history, call);
          history.catalog().notes().ofBatchDeletions().end("night", call);
          history.loseCatalog();
          history.rebuild();

          spared.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @EnumSource
  void theRunsOfAnOlderVersionGoToo(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.sleep(300);
          uploadWithoutTokens(history, "going");
          RunClient again = uploadWithoutTokens(history, "again");
          begin(history, arrival(history));
          again.uploadAgain();
          history.loseCatalog();
          history.rebuild();

          again.assertAsAcknowledged();
          assertThat(history.catalog().runs().names()).containsExactly("again");
          assertThat(history.catalog().batches().hasRejections("night")).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void whatAnOlderNodeMayHaveStoredAgainStaysAndTheBatchDoesNotPass(Medium medium) {
    for (boolean cameLater : List.of(true, false)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            history.sleep(300);
            RunClient run = uploadWithoutTokens(history, "run");
            begin(history, arrival(history), !cameLater);
            if (cameLater) {
              history.catalog().missing().noteOlderVersion(true);
              history.sleep(60);
            }
            for (int losses = 0; losses < 2; losses++) {
              history.loseCatalog();
              history.rebuild();

              run.assertAsAcknowledged();
              assertThat(history.catalog().batches().hasRejections("night")).isTrue();
            }
          });
    }
  }

  /** The catalog that has seen the node is gone, and a bucket has no copy of its mark. */
  @ParameterizedTest
  @CsvSource({
    "DISKS,lost",
    "DISKS,restored",
    "DISKS,restored and lost",
    "BUCKET,lost",
    "BUCKET,restored",
    "BUCKET,restored and lost"
  })
  void soItDoesIfThatNodeHasComeAndGoneDuringTheDeletion(Medium medium, String fate) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          visitAsOlderNode(history, () -> {});
          history.sleep(300);
          RunClient run = uploadWithoutTokens(history, "run");
          long before = history.backUp();
          CallArrival call = arrival(history);
          history.catalog().batchDeletions().decide("night", call);
          begin(history, call);
          if ("restored and lost".equals(fate)) {
            history.restore(before);
            history.stores().awaitReady();
          }
          // Within one tick, its repeat changes no record and stores the same manifest.
          visitAsOlderNode(history, run::awaitManifest);
          history.sleep(100);
          history.restore("restored".equals(fate) ? before : 0);
          rebuildOnFirstNode(history);

          run.assertAsAcknowledged();
          assertThat(history.catalog().batches().hasRejections("night")).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void butOneThatHadLeftBeforeItBeganHasNoSay(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          uploadWithoutTokens(history, "run");
          visitAsOlderNode(history, () -> {});
          history.sleep(300);
          CallArrival call = arrival(history);
          history.catalog().batchDeletions().decide("night", call);
          begin(history, call);
          history.sleep(60);
          history.loseCatalog();
          rebuildOnFirstNode(history);

          assertThat(history.catalog().batches().names()).isEmpty();
        });
  }

  private static void rebuildOnFirstNode(Histories history)
      throws IOException, InterruptedException {
    SimulatedNode node = history.cluster().node("n0");
    assertThat(history.stores().rebuild(node, Optional.empty(), false).problems()).isEmpty();
    history.stores().awaitReady();
  }

  private static void visitAsOlderNode(Histories history, BackgroundTasks.Task work)
      throws Exception {
    SimulatedNode older = history.cluster().start("older", "");
    history.sleep(3);
    work.run();
    older.leave();
    history.sleep(3);
  }

  /** The catalog gets the upload back before any node takes the deletion up. */
  @ParameterizedTest
  @EnumSource
  void aRestoredDecisionYieldsToAnUploadThatHasComeBack(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.catalog().marks().noteConnection();
          CallArrival call = arrival(history);
          history.catalog().batchDeletions().decide("night", call);
          long during = history.backUp();
          run.uploadAgain();
          history.restore(during);
          history.rebuild();

          MarkTable marks = history.catalog().marks();
          assertThatThrownBy(
                  () -> marks.announce(call, CallIntent.removeFromBatch("night", "run", true)))
              .hasMessageContaining("stored run run");
        });
  }

  /** A starting node gives it back, and another takes the deletion up before any rebuild. */
  @ParameterizedTest
  @CsvSource({"DISKS,true", "BUCKET,true", "DISKS,false", "BUCKET,false"})
  void andToARejectionThatHasComeBack(Medium medium, boolean isLater) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          reject(history, "earlier");
          history.catalog().marks().noteConnection();
          CallArrival call = arrival(history);
          history.catalog().batchDeletions().decide("night", call);
          long during = history.backUp();
          if (isLater) {
            reject(history, "broken");
          }
          history.restore(during);
          history.sleep(60);
          Catalog catalog = history.catalog();
          assertThat(catalog.batches().names("night", _ -> true)).hasSize(isLater ? 2 : 1);

          try {
            catalog
                .marks()
                .guarded(
                    call,
                    CallIntent.clearBatch("night"),
                    () -> {
                      catalog.deleteBatch("night");
                      return null;
                    });
          } catch (Unavailable e) {
            assertThat(e).hasMessageContaining("stored batch night");
          }
          history.rebuild();

          assertThat(history.catalog().batches().hasRejections("night")).isEqualTo(isLater);
        });
  }

  @ParameterizedTest
  @EnumSource
  void theRebuildDropsARestoredDecisionThatHasEnded(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          CallArrival call = arrival(history);
          history.catalog().batchDeletions().decide("night", call);
          long during = history.backUp();
          history.catalog().notes().ofBatchDeletions().end("night", call);
          history.restore(during);
          history.rebuild();

          assertThat(history.catalog().batchDeletions().batches()).isEmpty();
        });
  }

  private static CallArrival arrival(Histories history) throws IOException {
    return history.catalog().marks().arrival(history.cluster().random().nextLong());
  }

  private static void begin(Histories history, CallArrival call) throws IOException {
    begin(history, call, false);
  }

  private static void begin(Histories history, CallArrival call, boolean isMixed)
      throws IOException {
    Catalog catalog = history.catalog();
    List<String> runs = catalog.batches().runs("night");
    catalog.notes().ofBatchDeletions().begin("night", runs, call, isMixed);
  }

  private static RunClient uploadWithoutTokens(Histories history, String name)
      throws IOException, InterruptedException {
    RunClient client = history.upload(name);
    RunEntry run;
    RunRecord older;
    do {
      run = client.entry();
      ObjectNode json = CatalogJson.MAPPER.valueToTree(run.record());
      older = CatalogJson.MAPPER.convertValue(json.without("acks"), RunRecord.class);
    } while (!history.catalog().change(run).put(older).commit());
    client.awaitManifest();
    return client;
  }

  private static void reject(Histories history, String run) throws IOException {
    var rejected =
        new BatchTable.Rejected(run, TextNode.valueOf("bad"), history.catalog().clock().now());
    history.catalog().batches().rejectAndCopy("night", rejected);
  }
}
