package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What is stored beside the logs outlives all the disks that it was on, if those go as soon as they
 * may.
 */
@Isolated
class ReplacedDisksTest {
  private static final List<String> FIRST = List.of("n0", "n1", "n2");

  @ParameterizedTest
  @ValueSource(strings = {"edit", "deletion"})
  void eachIsReplacedOnceTheLastHasCaughtUp(String call) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("kept");
          RunClient run = history.upload("run");
          long before = history.backUp();
          run.delete();
          history.catalog().suites().put("suite@v2", "edited");
          for (String id : FIRST) {
            history.cluster().node(id).kill();
            history.stores().wipe(id);
            history.stores().start(id);
            history.stores().awaitReady();
            catchUp(history, history.cluster().node(id));
          }
          history.restore(before);
          history.rebuild();

          if ("edit".equals(call)) {
            assertThat(history.catalog().suites().read("suite@v2")).contains("edited");
          } else {
            assertThat(run.entry().exists()).isFalse();
          }
        });
  }

  @Test
  void aStartingNodeDoesNotHavePeerAfterPeerBeginAnExportThatItGivesUp() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.catalog().suites().put("suite", "text");
          var exports = new AtomicLong();
          for (int i = 0; i < 6; i++) {
            SimulatedNode busy = history.cluster().start("busy" + i, "", "busy" + i);
            PeerEndpoint.Handler slowly =
                _ -> {
                  exports.incrementAndGet();
                  busy.tasks().clock().sleep(Duration.ofSeconds(5));
                  return true;
                };
            busy.serve(List.of(PeerEndpoint.post(ManifestReplicator.SHARED_PATH, slowly)));
          }
          history.cluster().node("n1").leave();
          history.cluster().node("n2").leave();
          history.sleep(1);

          catchUp(history, history.cluster().node("n0"));

          assertThat(exports.get()).isBetween(1L, 2L);
        });
  }

  @Test
  void aNodeThatStartsDoesNotWaitForAReadOfEachBatchAndSuiteInTurn() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          Catalog catalog = history.catalog();
          for (int i = 0; i < 200; i++) {
            catalog.suites().put("suite" + i, "text");
            catalog.batches().reject("batch" + i, new Rejected("run", TextNode.valueOf("why"), 0));
            catalog.bindings().bind("batch" + i, "suite" + i, "suite" + i);
          }
          long began = history.cluster().clock().nanoTime();

          SharedRecords all = history.catalog().archive().sharedRecords();

          // A call takes 2 ms on average, so these 1,000 reads would take 2 s in turn.
          assertThat(history.cluster().clock().since(began)).isLessThan(Duration.ofMillis(400));
          assertThat(List.of(all.suites(), all.started(), all.rejected(), all.bindings()))
              .allMatch(each -> each.size() == 200);
        });
  }

  @Test
  void norForAPeerOutOfReachAsLongAsNewNotesKeepComing() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          SimulatedNode node = history.cluster().node("n0");
          StoredNotes notes = history.stores().diskOf(node).notes();
          history.cluster().network().cut("n0", "n1");
          var left = new AtomicLong(600);
          node.tasks()
              .repeat(
                  "deletions",
                  Duration.ofMillis(500),
                  () -> {
                    if (left.decrementAndGet() > 0) {
                      List<Long> ids = List.of(left.get());
                      var note =
                          new Note(Note.Kind.RUN_DELETED, "run", ids, null, null, null, null, null);
                      notes.add(StoredNotes.Dated.now(note, node.catalog()));
                    }
                  });
          long began = history.cluster().clock().nanoTime();

          catchUp(history, node);

          assertThat(history.cluster().clock().since(began)).isLessThan(Duration.ofSeconds(90));
        });
  }

  @Test
  void butItWaitsWhileNotesComeFromBeforeARestoreHasSetTheClockBack() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          long backup = history.backUp();
          history.sleep(300);
          long later = history.catalog().clock().now();
          history.restore(backup);
          history.stores().awaitReady();
          String id = history.catalog().id();
          SimulatedNode node = history.cluster().node("n0");
          StoredNotes notes = history.stores().diskOf(node).notes();
          history.cluster().network().cut("n0", "n1");
          var left = new AtomicLong(120);
          node.tasks()
              .repeat(
                  "a slow hand-over",
                  Duration.ofMillis(500),
                  () -> {
                    if (left.decrementAndGet() > 0) {
                      List<Long> ids = List.of(left.get());
                      var note =
                          new Note(Note.Kind.RUN_DELETED, "run", ids, null, null, null, null, null);
                      notes.add(new StoredNotes.Dated(note, id, later));
                    }
                  });

          catchUp(history, node);

          assertThat(left.get()).isNotPositive();
        });
  }

  @Test
  void allAreDrained() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          long before = history.backUp();
          history.catalog().suites().put("suite", "text");
          for (String id : List.of("n3", "n4", "n5")) {
            history.stores().start(id);
          }
          history.stores().awaitReady();
          history.catalog().draining().update(_ -> Set.copyOf(FIRST));
          while (!DrainStatus.read(history.catalog(), history.cluster().node("n0").peers())
              .mayGo()) {
            history.sleep(1);
          }
          for (String id : FIRST) {
            history.cluster().node(id).kill();
            history.stores().wipe(id);
            history.stores().start(id);
          }
          history.restore(before);
          history.rebuild();

          assertThat(history.catalog().suites().read("suite")).contains("text");
        });
  }

  @Test
  void alsoIfOneOfThoseTakesACallAfterItMayGo() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          long before = history.backUp();
          for (String id : List.of("n3", "n4", "n5")) {
            history.stores().start(id);
          }
          history.stores().awaitReady();
          history.catalog().draining().update(_ -> Set.copyOf(FIRST));
          SimulatedNode drained = history.cluster().node("n2");
          while (!DrainStatus.read(history.catalog(), drained.peers()).mayGo()) {
            history.sleep(1);
          }
          drained.catalog().suites().put("suite", "text");
          for (String id : FIRST) {
            history.cluster().node(id).kill();
            history.stores().wipe(id);
            history.stores().start(id);
          }
          history.restore(before);
          history.rebuild();

          assertThat(history.catalog().suites().read("suite")).contains("text");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"catch-up", "repair", "drain"})
  void aCopyComesWithItsManifest(String how) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          var runs = new ArrayList<RunClient>();
          for (int i = 0; i < 5; i++) {
            runs.add(history.upload("run" + i));
            runs.getLast().pin(true);
          }
          if ("catch-up".equals(how)) {
            for (String id : FIRST) {
              history.cluster().node(id).kill();
              history.stores().wipe(id);
              history.stores().start(id);
              history.stores().awaitReady();
              catchUp(history, history.cluster().node(id));
              assertThat(history.stores().diskOf(history.cluster().node(id)).manifests().runs())
                  .hasSameSizeAs(runs);
            }
          } else {
            history.stores().start("n3");
            history.stores().awaitReady();
            if ("drain".equals(how)) {
              history.catalog().draining().update(_ -> Set.of("n2"));
            } else {
              history.cluster().node("n2").kill();
            }
            NodeDisk recruit = history.stores().diskOf(history.cluster().node("n3"));
            while (runs.size() > recordedOn(history, "n3", recruit)) {
              history.cluster().clock().sleep(Duration.ofMillis(2));
            }
            history.stores().start("n2");
          }
          history.loseCatalog();
          history.rebuild();

          for (RunClient run : runs) {
            run.assertAsAcknowledged();
          }
        });
  }

  /** There are more runs than the scan with which a node starts would renew. */
  @Test
  void anOldDiskRenewsItsManifestsBeforeItIsReady() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          var runs = new ArrayList<RunClient>();
          for (int i = 0; i < 110; i++) {
            runs.add(history.upload("run" + i));
          }
          var old = new ArrayList<RunManifest>();
          for (RunClient run : runs) {
            history.catalog().catchUp();
            old.add(history.catalog().archive().manifest(run.name()).orElseThrow());
            run.pin(true);
          }
          for (String id : FIRST) {
            SimulatedNode stopped = history.cluster().node(id);
            stopped.kill();
            for (RunManifest manifest : old) {
              history.stores().diskOf(stopped).manifests().write(manifest);
            }
            history.stores().start(id);
            history.stores().awaitReady();
            catchUp(history, history.cluster().node(id));

            ManifestFolder folder = history.stores().diskOf(history.cluster().node(id)).manifests();
            for (RunClient run : runs) {
              assertThat(folder.read(run.name()).orElseThrow().record().annotations().pinned())
                  .as("the pin of %s on %s", run.name(), id)
                  .isTrue();
            }
          }
        });
  }

  /** Counts the runs that count on the node, which must have their manifests by then. */
  private static int recordedOn(Histories history, String node, NodeDisk disk) throws IOException {
    int count = 0;
    for (RunEntry run : history.catalog().runs().readAll(history.catalog().runs().names())) {
      if (run.record().replicas().contains(node)) {
        assertThat(disk.manifests().read(run.name())).isPresent();
        count++;
      }
    }
    return count;
  }

  private static void catchUp(Histories history, SimulatedNode node)
      throws IOException, InterruptedException {
    node.call(
        () -> {
          history.stores().of(node).catchUp();
          return null;
        });
  }
}
