package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.CallArrival;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.RunAnnotations;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletions, queries, rejections and changes of tags and batches outlive the catalog. */
@Isolated
class CallsAfterLossTest {
  @ParameterizedTest
  @EnumSource
  void aDeletedRunStaysAwayThoughAReplicaOrTheBucketStillHasIt(Medium medium) {
    for (boolean lost : List.of(true, false)) {
      play(
          medium,
          history -> {
            RunClient run = history.upload("run");
            long before = history.backUp();
            run.uploadAgain();
            run.pin(true);
            deleteInPart(history, run);
            history.restore(lost ? 0 : before);
            history.rebuild();

            run.assertReadable();
            history.sleep(700);
            run.assertTidy();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aLaterUploadOfTheNameIsNotLostToItsDeletion(Medium medium) {
    for (boolean lost : List.of(true, false)) {
      for (int times = 1; times <= 3; times++) {
        int deletions = times;
        play(
            medium,
            history -> {
              RunClient run = history.upload("run");
              long before = history.backUp();
              for (int i = 0; i < deletions; i++) {
                deleteInPart(history, run);
                run.upload();
              }
              history.restore(lost ? 0 : before);
              history.rebuild();

              run.assertReadable();
            });
      }
    }
  }

  @Test
  void logsWithoutAManifestDoNotComeBackIfTheirRunWasDeleted() {
    play(
        Medium.DISKS,
        history -> {
          RunClient run = history.upload("run");
          RunManifest manifest = history.catalog().archive().manifest("run").orElseThrow();
          history.sleep(1);
          history.cluster().node("n2").kill();
          run.delete();
          history.stores().diskOf(history.cluster().node("n2")).manifests().delete("run");
          history.loseCatalog();
          history.stores().start("n2");
          history.sleep(3);
          SimulatedNode node = history.cluster().node("n2");
          var rebuilder =
              new CatalogRebuilder(
                  node.catalog(),
                  node.peers(),
                  history.stores().of(node).rebuildSource(),
                  (_, _, _) -> Optional.of(manifest.record().withNonce(1)));
          node.call(() -> rebuilder.rebuild(Optional.empty(), false));

          run.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRestoredRunDoesNotSwallowALaterOneWithTheSameLogs(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          Blob logs = run.entry().record().trace();
          long before = history.backUp();
          run.delete();
          history.restore(before);
          history.rebuild();
          long without = history.backUp();
          for (run.upload(); !run.entry().record().trace().equals(logs); run.upload()) {
            run.delete();
            history.restore(without);
          }
          history.restore(before);
          history.sleep(700);
          history.rebuild();

          run.assertReadable();
        });
  }

  /** The record keeps its nonce, since nobody who knows of the deletion can be asked. */
  @ParameterizedTest
  @EnumSource
  void aDeletionSparesARunThatWasAcknowledgedWithoutKnowingOfIt(Medium medium) {
    for (boolean lostToo : List.of(true, false)) {
      play(
          medium,
          history -> {
            RunClient run = history.upload("run");
            RunEntry entry = run.entry();
            long before = history.backUp();
            keepFiles(history);
            history.catalog().deleteRun("run");
            history.catalog().notes().awaitDeletions();
            history.restore(before);
            history.stores().awaitReady();
            var again =
                StoredKnowledge.NONE.withPin(entry.record(), true, history.cluster().random());
            assertThat(history.catalog().change(run.entry()).put(again).commit()).isTrue();
            if (lostToo) {
              history.loseCatalog();
            }
            history.rebuild();

            run.assertReadable();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunThatWasUploadedAgainOutlivesTheReturnOfTheCatalogThatDeletedIt(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          history.stores().of(history.cluster().node("n0")).delete("run");
          history.sleep(30);
          long after = history.backUp();
          history.restore(before);
          run.uploadAgain();
          history.restore(after);
          history.sleep(700);
          history.rebuild();

          run.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRepeatedDeletionStoresTheNoteThatTheFirstCouldNot(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          history.catalog().deleteRun("run");
          run.delete();
          history.restore(before);
          history.rebuild();

          run.assertReadable();
        });
  }

  @Test
  void aDeletionThatOnlyOneDiskKnowsOfIsNotAcknowledged() {
    play(
        Medium.DISKS,
        history -> {
          history.upload("run");
          history.cluster().network().cut("n0", "n1");
          history.cluster().network().cut("n0", "n2");

          assertThatThrownBy(() -> history.stores().of(history.cluster().node("n0")).delete("run"))
              .isInstanceOf(Unavailable.class);
        });
  }

  @Test
  void aDeletionThatTakesEffectLateSparesARunThatWasPinnedAfterARestore() {
    for (boolean expires : List.of(true, false)) {
      Histories.play(
          Medium.BUCKET,
          Duration.ofSeconds(200),
          history -> {
            RunClient run = history.upload("run");
            run.pin(!expires);
            long before = history.backUp();
            var late = new ArrayList<Runnable>();
            history
                .bucket()
                .setGateway(
                    (verb, key, effect) -> {
                      if (verb.equals("DELETE") && !key.contains("/manifest-")) {
                        late.add(effect);
                        throw new IOException("the request timed out");
                      }
                    });
            if (!expires) {
              history.stores().of(history.cluster().node("n0")).delete("run");
            }
            history.sleep(expires ? 600 : 10);
            assertThat(late).isNotEmpty();
            history.restore(before);
            run.pin(true);
            late.forEach(Runnable::run);
            history.rebuild();

            run.assertReadable();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunWhoseLogsALostDeletionHasDestroyedCannotBePinned(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          history.sleep(1);
          long before = history.backUp();
          run.delete();
          history.sleep(30);
          history.restore(before);
          RunStore store = history.stores().of(history.cluster().node("n0"));

          assertThatThrownBy(() -> store.preparePin(run.entry(), true))
              .hasMessageContaining("upload");
        });
  }

  @ParameterizedTest
  @EnumSource
  void aQuerySurvivesTheCatalogAndItsNodeFromTheMomentThatItReturns(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.ask();
          loseCatalogAndNode(history);

          run.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @EnumSource
  void soDoesEachOfManyRejections(Medium medium) {
    play(
        medium,
        history -> {
          history.upload("run");
          for (int i = 0; i < 15; i++) {
            reject(history, "broken" + i);
          }
          loseCatalogAndNode(history);

          assertThat(rejected(history)).hasSize(15);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aDeletedBatchHasOnlyWhatWasRejectedSince(Medium medium) {
    for (boolean lost : List.of(true, false)) {
      for (List<String> since : List.of(List.<String>of(), List.of("twice"))) {
        play(
            medium,
            history -> {
              history.upload("run");
              history.catalog().bindings().bind("batch", "suite", "suite");
              reject(history, "once");
              reject(history, "twice");
              history.sleep(70);
              long before = history.backUp();
              history.catalog().deleteBatch("batch");
              for (String run : since) {
                reject(history, run);
              }
              history.restore(lost ? 0 : before);
              history.rebuild();

              assertThat(rejected(history)).isEqualTo(since);
              if (since.isEmpty()) {
                assertThat(history.catalog().batches().names()).containsExactly("night");
                assertThat(history.catalog().bindings().read("batch", "suite")).isEmpty();
              }
            });
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aMendedRejectionDoesNotComeBack(Medium medium) {
    play(
        medium,
        history -> {
          history.upload("run");
          reject(history, "broken");
          reject(history, "run+again");
          history.sleep(70);
          BatchTable batches = history.catalog().batches();
          batches.forgetRejections(
              "batch", batches.rejectionVersions("batch", List.of("run+again")));
          loseCatalogAndNode(history);

          assertThat(rejected(history)).containsExactly("broken");
        });
  }

  @ParameterizedTest
  @EnumSource
  void eachTagComesBackWithItsLastValue(Medium medium) {
    for (int seconds : List.of(0, 700)) {
      play(
          medium,
          history -> {
            RunClient run = history.upload("run");
            run.tag(Map.of("build", "1", "host", "a"));
            long before = history.backUp();
            run.tag(Map.of("build", "2", "host", "b"));
            run.tag(Map.of("host", "c"));
            history.restore(before);
            history.sleep(seconds);
            run.tag(Map.of("host", "a"));
            history.rebuild();

            assertThat(run.entry().record().annotations().tags())
                .isEqualTo(Map.of("build", "2", "host", "a"));
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRunIsInADeletedBatchOnlyIfItHasJoinedItAgain(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          for (boolean joins : List.of(false, true, false)) {
            long before = history.backUp();
            if (joins) {
              run.uploadAgainTo("other");
            } else {
              run.leave("other");
              history.catalog().deleteBatch("other");
            }
            history.restore(before);
            history.sleep(joins ? 700 : 0);
            history.rebuild();

            assertThat(run.entry().record().batches().contains("other")).isEqualTo(joins);
            assertThat(history.catalog().batches().names().contains("other")).isEqualTo(joins);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRenewalBetweenTwoRestoresHolds(Medium medium) {
    Histories.play(
        medium,
        Duration.ofSeconds(200),
        history -> {
          RunClient run = history.upload("run");
          run.publish();
          long young = history.backUp();
          history.sleep(100);
          run.uploadAgain();
          history.sleep(180);
          long old = history.backUp();
          history.restore(young);
          run.uploadAgain();
          history.sleep(20);
          history.restore(old);
          history.sleep(150);

          run.assertReadable();
          history.sleep(600);
          assertThat(run.entry().exists()).isFalse();
        });
  }

  @ParameterizedTest
  @EnumSource
  void notesGoAfterTheRetentionTimeThoughTheCatalogIsReplacedAndNodesRestart(Medium medium) {
    Histories.play(
        medium,
        Duration.ofSeconds(200),
        history -> {
          history.sleep(500);
          history.upload("kept").ask();
          history.upload("deleted").delete();
          reject(history, "broken");
          history.catalog().deleteBatch("batch");
          history.loseCatalog();
          history.rebuild();
          history.sleep(150);
          assertThat(kindsOfNotes(history))
              .containsOnly(
                  Note.Kind.RUN_DELETED,
                  Note.Kind.BATCH_CLEARED,
                  Note.Kind.QUERY,
                  Note.Kind.REJECTION);

          for (int i = 0; i < 5; i++) {
            for (SimulatedNode node : history.cluster().nodes()) {
              history.stores().start(node.id());
            }
            history.sleep(100);
          }
          // The kept run has expired meanwhile, which has given its batch notes of a later date.
          assertThat(kindsOfNotes(history, name -> !"night".equals(name))).isEmpty();
          history.sleep(600); // A sweep of the batches, their own time, and a sweep of the notes.
          assertThat(kindsOfNotes(history)).isEmpty();
        });
  }

  @Test
  void aDeletionOutlivesAllTheDisksThatItWasStoredOn() {
    for (boolean drained : List.of(true, false)) {
      play(
          Medium.DISKS,
          history -> {
            RunClient run = history.upload("run");
            long before = history.backUp();
            run.delete();
            history.sleep(30);
            for (String node : drained ? List.of("n3", "n4", "n5") : List.<String>of()) {
              history.stores().start(node);
            }
            history.stores().awaitReady();
            if (drained) {
              history.catalog().draining().update(_ -> Set.of("n0", "n1", "n2"));
              while (!DrainStatus.read(history.catalog(), history.cluster().node("n0").peers())
                  .mayGo()) {
                history.sleep(1);
              }
            }
            for (String node : List.of("n0", "n1", "n2")) {
              history.cluster().node(node).kill();
              history.stores().wipe(node);
              history.stores().start(node);
              history.sleep(drained ? 0 : 60);
            }
            history.restore(before);
            history.rebuild();

            run.assertReadable();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRestoredBatchHasItsRejectionsBackBeforeAnyRebuild(Medium medium) {
    play(
        medium,
        history -> {
          new RunClient(history.cluster(), history.stores(), "run").uploadInto("batch");
          reject(history, "mended");
          BatchTable batches = history.catalog().batches();
          batches.forgetRejections("batch", batches.rejectionVersions("batch", List.of("mended")));
          long before = history.backUp();
          reject(history, "broken");
          history.restore(before);
          history.stores().awaitReady();

          assertThat(rejected(history)).containsExactly("broken");
        });
  }

  @Test
  void aStaleCopyNeitherDatesALaterBatchOfTheNameNorChoosesItsQuestions() {
    play(
        Medium.DISKS,
        history -> {
          history.upload("run");
          history.catalog().bindings().bind("batch", "suite", "suite@v1");
          reject(history, "broken");
          SharedRecords stale = history.catalog().archive().sharedRecords();
          history.catalog().deleteBatch("batch");
          history.sleep(70);
          history.catalog().bindings().bind("batch", "suite", "suite@v2");
          new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
          BatchTable.Batch later = history.catalog().batches().read("batch").orElseThrow();
          history.sleep(70);
          history.loseCatalog();
          DurableFiles.write(
              history.stores().diskOf(history.cluster().node("n2")).sharedRecords(), stale);
          history.rebuild();

          assertThat(history.catalog().batches().read("batch")).contains(later);
          assertThat(history.catalog().bindings().read("batch", "suite")).contains("suite@v2");
        });
  }

  @ParameterizedTest
  @EnumSource
  void norDoesADeletedBatchThatARestoreHasBroughtBack(Medium medium) {
    for (int seconds : List.of(0, 70)) {
      play(
          medium,
          history -> {
            RunClient shared = history.upload("run");
            history.catalog().bindings().bind("batch", "suite", "suite@v2");
            shared.uploadAgainTo("batch");
            long before = history.backUp();
            shared.leave("batch");
            history.catalog().deleteBatch("batch");
            history.sleep(70);
            history.catalog().bindings().bind("batch", "suite", "suite");
            new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
            BatchTable.Batch later = history.catalog().batches().read("batch").orElseThrow();
            history.restore(before);
            history.sleep(seconds);
            for (int times = 0; times < 2; times++) {
              history.rebuild();
              assertThat(history.catalog().batches().read("batch")).contains(later);
              assertThat(history.catalog().bindings().read("batch", "suite")).contains("suite");
            }
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void norIfTheLaterBatchHasNotBoundTheNameYet(Medium medium) {
    for (boolean hasRun : List.of(false, true)) {
      play(
          medium,
          history -> {
            RunClient shared = history.upload("run");
            history.catalog().bindings().bind("batch", "other", "other@v2");
            shared.uploadAgainTo("batch");
            long before = history.backUp();
            shared.leave("batch");
            history.catalog().deleteBatch("batch");
            history.sleep(1);
            reject(history, "broken");
            if (hasRun) {
              new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
            }
            history.restore(before);
            history.rebuild();

            assertThat(rejected(history)).containsExactly("broken");
            assertThat(history.catalog().bindings().read("batch", "other")).isEmpty();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void butALaterBatchKeepsTheSameVersionThatItHasBoundItself(Medium medium) {
    for (boolean isRestored : List.of(false, true)) {
      play(
          medium,
          history -> {
            RunClient shared = history.upload("run");
            history.catalog().bindings().bind("batch", "suite", "suite");
            shared.uploadAgainTo("batch");
            long before = history.backUp();
            shared.leave("batch");
            history.catalog().deleteBatch("batch");
            history.sleep(1);
            history.catalog().bindings().bind("batch", "suite", "suite");
            reject(history, "broken");
            var later = new RunClient(history.cluster(), history.stores(), "later");
            later.uploadInto("batch");
            if (isRestored) {
              history.restore(before);
              history.rebuild();
            }
            later.delete();
            history.rebuild();

            assertThat(history.catalog().bindings().read("batch", "suite")).contains("suite");
          });
    }
  }

  @Test
  void norTheStaleManifestOfARunThatHasLeftIt() {
    play(
        Medium.DISKS,
        history -> {
          RunClient shared = history.upload("run");
          shared.uploadAgainTo("batch");
          history.sleep(1);
          history.cluster().node("n2").kill();
          shared.leave("batch");
          history.catalog().deleteBatch("batch");
          history.sleep(70);
          new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
          BatchTable.Batch later = history.catalog().batches().read("batch").orElseThrow();
          history.loseCatalog();
          history.stores().start("n2");
          history.sleep(3);
          history.rebuild();
          assertThat(history.catalog().batches().read("batch")).contains(later);
        });
  }

  @ParameterizedTest
  @EnumSource
  void anUploadThatWasRejectedVeryOftenGoesWithItsBatch(Medium medium) {
    play(
        medium,
        history -> {
          for (int i = 0; i < 70; i++) {
            reject(history, "broken");
          }
          history.catalog().deleteBatch("batch");
          new RunClient(history.cluster(), history.stores(), "run").uploadInto("batch");
          history.stores().start("n0");
          history.stores().awaitReady();
          assertThat(rejected(history)).isEmpty();
          history.loseCatalog();
          history.rebuild();
          assertThat(rejected(history)).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aQueryThatIsAskedAgainAndAgainKeepsOneNote(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          for (int i = 0; i < 4; i++) {
            for (String key : List.of("a", "b")) {
              history.catalog().notes().awaitQuery(run.entry(), CheckId.adHoc("run", key), key);
            }
            history.sleep(70);
          }
          history.sleep(700);
          for (SimulatedNode node : history.cluster().nodes()) {
            assertThat(history.stores().of(node).rebuildSource().notes().of(Note.Kind.QUERY, "run"))
                .extracting(Note::question)
                .containsExactlyInAnyOrder("a", "b");
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionSparesARunThatAnOlderVersionHasAcknowledgedSince(Medium medium) {
    for (String call : List.of("none", "pin", "upload", "tag")) {
      play(
          medium,
          history -> {
            RunClient run = history.upload("run");
            long before = history.backUp();
            history.catalog().deleteRun("run");
            history.catalog().notes().awaitDeletions();
            history.restore(before);
            history.stores().awaitReady();
            RunRecord record = run.entry().record();
            RunAnnotations said = record.annotations();
            rewriteAsOlderVersion(
                history,
                switch (call) {
                  case "pin" -> record.with(said.withPinned(true));
                  case "upload" -> record.renewed(record.clock() + 60_000, null);
                  case "tag" -> record.with(said.withTags(Map.of("key", "value")));
                  default -> record;
                });
            history.rebuild();
            assertThat(run.entry().exists()).as(call).isEqualTo(!"none".equals(call));
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void butAnOlderVersionsCopyNeverTakesThePlaceOfALaterRun(Medium medium) {
    for (boolean successor : List.of(true, false)) {
      play(
          medium,
          history -> {
            RunClient run = history.upload("run");
            rewriteAsOlderVersion(history, run.entry().record());
            long before = history.backUp();
            if (successor) {
              rewriteAsOlderVersion(history, run.entry().record().renewed(60_000, null));
            }
            run.pin(true);
            run.delete();
            if (successor) {
              run.upload();
            }
            history.restore(before);
            history.rebuild();
            run.assertAsAcknowledged();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void theStoreTellsOfThePinOrTheBatchThatWouldKeepARestoredRun(Medium medium) {
    for (int seconds : List.of(0, 700)) {
      play(
          medium,
          history -> {
            List<RunClient> runs =
                List.of(history.upload("pinned"), history.upload("joined"), history.upload("free"));
            runs.get(2).pin(true);
            runs.get(2).uploadAgainTo("other");
            history.sleep(1);
            history.cluster().node("n2").kill();
            runs.get(2).pin(false);
            runs.get(2).leave("other");
            long before = history.backUp();
            runs.get(0).pin(true);
            runs.get(1).uploadAgainTo("other");
            runs.get(2).tag(Map.of("key", "value"));
            history.sleep(10);
            history.restore(before);
            history.stores().start("n2");
            history.stores().awaitReady();
            history.sleep(seconds);
            for (SimulatedNode node : history.cluster().nodes()) {
              for (RunClient run : runs) {
                StoredKnowledge known = history.stores().of(node).prepareDeletion(run.entry());
                assertThat(known.pinLost()).isEqualTo("pinned".equals(run.name()));
                assertThat(known.batchLost()).isEqualTo("joined".equals(run.name()));
              }
            }
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionAfterARestoreAlsoHitsWhatThatHasLost(Medium medium) {
    // To a bucket, the later catalog is its owner, which a copy's deletion must not reach.
    for (boolean lost : medium == Medium.DISKS ? List.of(true, false) : List.of(true)) {
      play(
          medium,
          history -> {
            RunClient run = history.upload("run");
            long before = history.backUp();
            run.tag(Map.of("key", "value"));
            history.sleep(10);
            long after = history.backUp();
            history.restore(before);
            history.stores().awaitReady();
            history.cluster().node("n2").kill();
            run.delete();
            history.restore(lost ? 0 : after);
            history.stores().start("n2");
            history.sleep(30);
            history.rebuild();
            run.assertReadable();
          });
    }
  }

  @Test
  void oneSilentReplicaHoldsUpNoBatchsDeletionButTwoDo() {
    play(
        Medium.DISKS,
        history -> {
          RunEntry run = history.upload("run").entry();
          RunStore store = history.stores().of(history.cluster().node("n0"));
          history.cluster().network().cut("n0", "n1");
          assertThat(store.prepareDeletion(run).pinLost()).isFalse();
          history.cluster().network().cut("n0", "n2");
          assertThatThrownBy(() -> store.prepareDeletion(run)).hasMessageContaining("too few");
        });
  }

  /** It keeps no tokens. */
  private static void rewriteAsOlderVersion(Histories history, RunRecord record)
      throws IOException {
    var older =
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
    while (!history.catalog().change(history.catalog().runs().read("run")).put(older).commit()) {
      history.catalog().catchUp();
    }
  }

  /** An upload that has just bound the name may be about to use the binding. */
  @ParameterizedTest
  @ValueSource(ints = {1, Integer.MAX_VALUE})
  void aBindingsRemovalLooksAgainIfUploadsOvertakeIt(int uploads) {
    play(
        Medium.DISKS,
        history -> {
          RunClient shared = history.upload("run");
          history.catalog().bindings().bind("batch", "other", "other");
          shared.uploadAgainTo("batch");
          long before = history.backUp();
          shared.leave("batch");
          history.catalog().deleteBatch("batch");
          history.sleep(1);
          reject(history, "broken");
          SharedRecords later = history.catalog().archive().sharedRecords();
          history.restore(before);
          history.stores().awaitReady();
          // The rebuild's steps before the removal.
          Catalog catalog = history.catalog();
          Note.Kind kind = Note.Kind.BATCH_CLEARED;
          for (SimulatedNode node : history.cluster().nodes()) {
            List<Note> notes = history.stores().diskOf(node).notes().of(kind, "batch");
            catalog.notes().restore(kind, "batch", notes, null);
          }
          catalog.archive().restore(later);

          var overtaken = new AtomicInteger();
          ZnodeTree tree =
              beforeEachUnbinding(
                  history.cluster().node("n0").tree(),
                  () -> {
                    if (overtaken.get() < uploads) {
                      CallArrival arrival = catalog.marks().arrival(overtaken.incrementAndGet());
                      catalog.marks().announce(arrival, CallIntent.bind("later", "batch"));
                    }
                  });
          new Catalog(tree, history.cluster().clock(), history.cluster().random())
              .archive()
              .removeClearedBindings();

          assertThat(overtaken).hasPositiveValue();
          assertThat(history.catalog().bindings().read("batch", "other").isPresent())
              .isEqualTo(uploads > 1);
        });
  }

  private static ZnodeTree beforeEachUnbinding(ZnodeTree tree, BackgroundTasks.Task step) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if ("commit".equals(method.getName())
              && ((List<?>) arguments[0])
                  .stream()
                      .map(ZnodeOp.class::cast)
                      .anyMatch(
                          op -> op.type() == ZnodeOp.Type.DELETE && op.path().endsWith(",other"))) {
            step.run();
          }
          return method.invoke(tree, arguments);
        };
    return (ZnodeTree)
        Proxy.newProxyInstance(
            ZnodeTree.class.getClassLoader(), new Class<?>[] {ZnodeTree.class}, handler);
  }

  private static void play(Medium medium, Histories.Scenario scenario) {
    Histories.play(medium, Histories.FORTNIGHT, scenario);
  }

  /** A replica is down meanwhile, or the bucket deletes nothing. */
  private static void deleteInPart(Histories history, RunClient run) throws Exception {
    history.sleep(1);
    history.cluster().node("n2").kill();
    keepFiles(history);
    run.delete();
    history.sleep(30);
    history.stores().bucket().ifPresent(bucket -> bucket.setGateway((_, _, _) -> {}));
    history.stores().start("n2");
  }

  private static void keepFiles(Histories history) {
    history
        .stores()
        .bucket()
        .ifPresent(
            bucket ->
                bucket.setGateway(
                    (verb, _, _) -> {
                      if (verb.equals("DELETE")) {
                        throw new IOException("the request timed out");
                      }
                    }));
  }

  private static void loseCatalogAndNode(Histories history) throws Exception {
    history.cluster().zooKeeper().restore(0);
    history.cluster().node("n0").kill();
    history.stores().wipe("n0");
    history.stores().start("n0");
    history.sleep(3);
    history.rebuild();
  }

  private static void reject(Histories history, String run) throws IOException {
    var rejected = new Rejected(run, TextNode.valueOf("why"), history.catalog().clock().now());
    history.catalog().batches().rejectAndCopy("batch", rejected);
  }

  private static List<String> rejected(Histories history) throws IOException {
    return history.catalog().batches().rejected("batch", List.of()).stream()
        .map(Rejected::run)
        .toList();
  }

  private static List<Note.Kind> kindsOfNotes(Histories history) throws IOException {
    return kindsOfNotes(history, _ -> true);
  }

  private static List<Note.Kind> kindsOfNotes(Histories history, Predicate<String> names)
      throws IOException {
    var kinds = new ArrayList<Note.Kind>();
    for (SimulatedNode node : history.cluster().nodes()) {
      for (Note.Kind kind : Note.Kind.values()) {
        if (history.stores().of(node).rebuildSource().notes().names(kind).stream()
            .anyMatch(names)) {
          kinds.add(kind);
        }
      }
    }
    return kinds;
  }
}
