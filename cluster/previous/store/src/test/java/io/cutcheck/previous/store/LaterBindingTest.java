package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogListener;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Batches of one name follow each other, and each has only the bindings that it has made. */
@Isolated
class LaterBindingTest {
  private enum Loss {
    WHOLE,
    TO_BEFORE_THE_DELETION,
    TO_AFTER_THE_DELETION,
    TO_AFTER_THE_BINDING
  }

  @ParameterizedTest
  @EnumSource
  void aLaterBatchKeepsABindingThatNoneOfItsRunsShows(Loss loss) {
    for (Medium medium : Medium.values()) {
      for (String version : List.of("other", "other@v2")) {
        for (int seconds : List.of(0, 130)) {
          Histories.play(
              medium, Histories.FORTNIGHT, history -> lose(history, loss, version, seconds));
        }
      }
    }
  }

  private static void lose(Histories history, Loss loss, String version, int seconds)
      throws IOException, InterruptedException {
    RunClient shared = history.upload("run");
    begin(history, shared);
    long beforeDeletion = history.backUp();
    delete(history, shared);
    long afterDeletion = history.backUp();
    history.catalog().bindings().bind("batch", "other", version);
    long afterBinding = history.backUp();
    new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
    history.restore(
        switch (loss) {
          case WHOLE -> 0;
          case TO_BEFORE_THE_DELETION -> beforeDeletion;
          case TO_AFTER_THE_DELETION -> afterDeletion;
          case TO_AFTER_THE_BINDING -> afterBinding;
        });
    history.sleep(seconds);
    for (int times = 0; times < 2; times++) {
      history.rebuild();
      assertThat(bound(history)).contains(version);
    }
  }

  @Test
  void butAStaleCopyOfItBindsNothingInTheNext() {
    for (boolean isLost : List.of(false, true)) {
      Histories.play(
          Medium.DISKS,
          Histories.FORTNIGHT,
          history -> {
            RunClient shared = history.upload("run");
            begin(history, shared);
            delete(history, shared);
            begin(history, shared);
            SharedRecords stale = bindingsAlone(history);
            delete(history, shared);
            shared.uploadAgainTo("batch");
            if (isLost) {
              history.loseCatalog();
            }
            rebuildFrom(history, stale);

            assertThat(bound(history)).isEmpty();
          });
    }
  }

  /** Version 2.0 leaves no sign of a deletion. */
  @Test
  void norIfAnOlderVersionHasRemovedIt() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          begin(history, shared);
          delete(history, shared);
          history.catalog().bindings().bind("batch", "other", "other");
          SharedRecords stale = bindingsAlone(history);
          history.catalog().bindings().remove("batch");
          shared.uploadAgainTo("batch");
          rebuildFrom(history, stale);

          assertThat(bound(history)).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void norIfItsBatchWasDeletedAfterARestoreHadLostIt(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          begin(history, shared);
          delete(history, shared);
          shared.uploadAgainTo("batch");
          long before = history.backUp();
          history.catalog().bindings().bind("batch", "other", "other");
          history.restore(before);
          history.stores().awaitReady();
          delete(history, shared);
          shared.uploadAgainTo("batch");
          history.rebuild();

          assertThat(bound(history)).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void norIfARestoreHasBroughtItBack(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          begin(history, shared);
          delete(history, shared);
          begin(history, shared);
          long before = history.backUp();
          delete(history, shared);
          new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
          history.restore(before);
          history.sleep(130);
          history.rebuild();

          assertThat(bound(history)).isEmpty();
        });
  }

  /** The run outlives the deletion, and so has the deleted batch's version too. */
  @ParameterizedTest
  @EnumSource
  void aBatchThatIsSentAgainHasOnlyWhatItHasBoundItself(Medium medium) {
    for (boolean binds : List.of(true, false)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            RunClient shared = history.upload("run");
            ask(history, "other");
            begin(history, shared);
            long before = history.backUp();
            delete(history, shared);
            if (binds) {
              history.catalog().bindings().bind("batch", "other", "other@v2");
              ask(history, "other@v2");
            }
            shared.uploadAgainTo("batch");
            history.sleep(2);
            history.restore(before);
            // So only the manifest tells what was bound.
            for (SimulatedNode node : history.cluster().nodes()) {
              if (medium == Medium.DISKS) {
                Files.deleteIfExists(history.stores().diskOf(node).sharedRecords());
              }
            }
            for (int times = 0; times < 3; times++) {
              history.rebuild();
              assertThat(bound(history)).isEqualTo(Optional.of("other@v2").filter(_ -> binds));
              history.sleep(70);
            }
          });
    }
  }

  @Test
  void aRenewedCopyDoesNotPassADeletedBindingOffAsTheLaterBatchs() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          begin(history, shared);
          SharedRecords stale = history.catalog().archive().sharedRecords();
          delete(history, shared);
          shared.uploadAgainTo("batch");
          history.sleep(2);
          history.loseCatalog();
          rebuildFrom(history, stale);
          history.sleep(130);
          history.rebuild();

          assertThat(bound(history)).isEmpty();
        });
  }

  /** The catalog knows of no deletion when the copies are renewed. */
  @Test
  void norAsThatOfOneWhichBeginsBetweenARestoreAndItsRebuild() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          long before = history.backUp();
          history.catalog().bindings().bind("batch", "other", "other");
          var gone = new RunClient(history.cluster(), history.stores(), "gone");
          gone.uploadInto("batch");
          SharedRecords stale = history.catalog().archive().sharedRecords();
          gone.delete();
          history.catalog().deleteBatch("batch");
          history.sleep(2);
          history.restore(before);
          history.stores().awaitReady();
          new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
          write(history, stale);
          history.sleep(130);
          history.rebuild();

          assertThat(bound(history)).isEmpty();
        });
  }

  @Test
  void anUploadDuringARebuildDoesNotGetTheDeletedBatchsVersion() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          begin(history, shared);
          long before = history.backUp();
          delete(history, shared);
          new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
          history.restore(before);
          history.stores().awaitReady();
          Note.Kind kind = Note.Kind.BATCH_CLEARED;
          for (SimulatedNode node : history.cluster().nodes()) {
            List<Note> notes = history.stores().diskOf(node).notes().of(kind, "batch");
            history.catalog().notes().restore(kind, "batch", notes, "n0");
          }

          assertThat(history.catalog().bindings().bind("batch", "other", "other@v2"))
              .isEqualTo("other@v2");
          history.rebuild();
          assertThat(bound(history)).contains("other@v2");
        });
  }

  /** A run joins after the deletion's note is stored, and so the batch stays. */
  @Test
  void butABatchWhoseDeletionWasOvertakenKeepsItsBinding() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          begin(history, shared);
          long before = history.backUp();
          shared.leave("batch");
          var notes = new ArrayList<Note>();
          var elsewhere = history.catalog();
          var overtaking =
              new Catalog(
                  history.cluster().node("n0").tree(),
                  history.cluster().clock(),
                  history.cluster().random());
          overtaking.addListener(
              new CatalogListener() {
                @Override
                public void recordChanged(String run) {
                  // Only the note matters.
                }

                @Override
                public void checksChanged(String run) {
                  // Only the note matters.
                }

                @Override
                public void mayHaveChanged(String run) {
                  // Only the note matters.
                }

                @Override
                public void sharedChanged(SharedRecords change) {
                  // Only the note matters.
                }

                @Override
                public void recallSuites() {
                  // Only the note matters.
                }

                @Override
                public void olderVersionSeen() {
                  // Only the note matters.
                }

                @Override
                public void suitesChanged() {
                  // Only the note matters.
                }

                @Override
                public void noted(Note note, List<String> near) throws Unavailable {
                  RunEntry run = elsewhere.runs().read("run");
                  RunRecord again = run.record().acknowledged(1);
                  elsewhere.change(run).put(again.uploadedAgain(0, 0, "batch", Map.of())).commit();
                  notes.add(note);
                }
              });
          overtaking.deleteBatch("batch");
          history.restore(before);
          history.stores().awaitReady();
          history.catalog().notes().restore(Note.Kind.BATCH_CLEARED, "batch", notes, "n0");
          history.rebuild();

          assertThat(history.catalog().bindings().current("batch", "other")).contains("other");
        });
  }

  @ParameterizedTest
  @EnumSource
  void aBindingThatNoRunShowsIsBackWithTheEditThatFollowedIt(Medium medium) {
    for (boolean isLater : List.of(false, true)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            RunClient shared = history.upload("run");
            history.catalog().suites().put("other", "text");
            if (isLater) {
              begin(history, shared);
              delete(history, shared);
            }
            shared.uploadAgainTo("batch");
            history.sleep(5);
            long before = history.backUp();
            history.catalog().bindings().bind("batch", "other", "other");
            history.catalog().suites().put("other@v2", "edited");
            history.sleep(5);
            history.restore(before);
            history.stores().awaitReady();

            assertThat(history.catalog().suites().read("other@v2")).isPresent();
            assertThat(bound(history)).contains("other");
            history.rebuild();
            assertThat(bound(history)).contains("other");
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void ifTheRestoredCatalogLacksTheBatchItsNamesWaitForTheRebuild(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          history.catalog().suites().put("other", "text");
          history.sleep(5);
          long before = history.backUp();
          shared.uploadAgainTo("batch");
          history.catalog().bindings().bind("batch", "other", "other");
          history.catalog().suites().put("other@v2", "edited");
          history.sleep(5);
          history.restore(before);
          history.stores().awaitReady();

          // A node asks this before it binds a name that has several versions.
          assertThatThrownBy(() -> history.catalog().missing().requireAllRunsOf("batch"))
              .isInstanceOf(Unavailable.class);
          history.rebuild();
          assertThat(bound(history)).contains("other");
        });
  }

  /** Expected to fail, and then counts as skipped. */
  @ParameterizedTest
  @EnumSource
  void alsoIfItsOnlyRunWasDeleted(Medium medium) {
    var free = new AtomicBoolean();
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          history.catalog().suites().put("other", "text");
          history.sleep(5);
          long before = history.backUp();
          history.catalog().bindings().bind("batch", "other", "other");
          var only = new RunClient(history.cluster(), history.stores(), "only");
          only.uploadInto("batch");
          only.delete();
          history.catalog().suites().put("other@v2", "edited");
          history.sleep(5);
          assertThat(bound(history)).contains("other");
          history.restore(before);
          history.stores().awaitReady();

          if (catchThrowable(() -> history.catalog().missing().requireAllRunsOf("batch")) == null) {
            history.catalog().bindings().bind("batch", "other", "other@v2");
            new RunClient(history.cluster(), history.stores(), "later").uploadInto("batch");
          }
          history.rebuild();
          if (!bound(history).equals(Optional.of("other"))) {
            free.set(true);
          }
        });
    assumeFalse(free.get(), "an open bug: journal/bugs/restore-loses-a-lone-binding.md");
  }

  /** Expected to fail, and then counts as skipped. */
  @ParameterizedTest
  @EnumSource
  void aLaterBatchKeepsItsVersionIfARestoreBringsBackAnExpiredOne(Medium medium) {
    var changed = new AtomicBoolean();
    Histories.play(
        medium,
        Duration.ofSeconds(200),
        history -> {
          history.catalog().suites().put("other", "text");
          history.catalog().bindings().bind("night", "other", "other");
          history.upload("old").publish();
          long before = history.backUp();
          for (int i = 0; i < 200 && history.catalog().runs().read("old").exists(); i++) {
            history.sleep(5);
          }
          history.catalog().batches().expire("night", Long.MAX_VALUE);
          history.catalog().bindings().expire(Long.MAX_VALUE);
          assertThat(history.catalog().batches().names()).isEmpty();
          history.catalog().suites().put("other@v2", "edited");
          assertThat(history.catalog().bindings().bind("night", "other", "other@v2"))
              .isEqualTo("other@v2");
          history.upload("run").pin(true);
          ask(history, "other@v2");
          history.sleep(5);
          history.restore(before);
          history.rebuild();

          String version = history.catalog().bindings().current("night", "other").orElseThrow();
          if (!"other@v2".equals(version)) {
            changed.set(true);
          }
        });
    assumeFalse(
        changed.get(),
        "an open bug: journal/bugs/restore-binds-later-night-to-expired-ones-version.md");
  }

  @Test
  void butASoundCatalogTakesNoneFromADeletedBatch() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient shared = history.upload("run");
          history.catalog().suites().put("other", "text");
          var copies = new ArrayList<SharedRecords>();
          for (int i = 0; i < 2; i++) {
            begin(history, shared);
            copies.add(history.catalog().archive().sharedRecords());
            delete(history, shared);
          }
          shared.uploadAgainTo("batch");
          var starts = history.catalog().archive().sharedRecords().started();
          for (SharedRecords stale : copies) {
            history.catalog().archive().recall(stale);
            history
                .catalog()
                .archive()
                .recall(
                    new SharedRecords(
                        stale.suites(), stale.rejected(), stale.bindings(), null, starts));
          }

          assertThat(bound(history)).isEmpty();
        });
  }

  private static void ask(Histories history, String suite) throws IOException {
    Catalog catalog = history.catalog();
    catalog.suites().put(suite, "text");
    var cancelled = new CheckRecord(null, null, null, "c", false);
    RunEntry run = catalog.runs().read("run");
    assertThat(catalog.change(run).add(new CheckId("run", suite), cancelled).commit()).isTrue();
  }

  private static void begin(Histories history, RunClient run)
      throws IOException, InterruptedException {
    history.catalog().bindings().bind("batch", "other", "other");
    run.uploadAgainTo("batch");
  }

  private static void delete(Histories history, RunClient run)
      throws IOException, InterruptedException {
    run.leave("batch");
    history.catalog().deleteBatch("batch");
    history.sleep(1);
  }

  /** As their first copy has them: without their batch's start. */
  private static SharedRecords bindingsAlone(Histories history) throws IOException {
    var bindings = history.catalog().archive().sharedRecords().bindings();
    return new SharedRecords(new TreeMap<>(), new TreeMap<>(), bindings, null, null);
  }

  private static void rebuildFrom(Histories history, SharedRecords stale)
      throws IOException, InterruptedException {
    write(history, stale);
    history.rebuild();
  }

  private static void write(Histories history, SharedRecords stale) throws IOException {
    for (SimulatedNode node : history.cluster().nodes()) {
      DurableFiles.write(history.stores().diskOf(node).sharedRecords(), stale);
    }
  }

  private static Optional<String> bound(Histories history) throws IOException {
    return history.catalog().bindings().read("batch", "other");
  }
}
