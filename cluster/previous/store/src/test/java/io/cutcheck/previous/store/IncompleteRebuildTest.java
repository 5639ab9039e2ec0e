package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.CallIntent;
import io.cutcheck.previous.catalog.MarkTable;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild opens the cluster only with all that was acknowledged. */
@Isolated
class IncompleteRebuildTest {
  @Test
  void aRunThatCannotBeReadKeepsTheClusterClosedUnlessThatIsForced() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          RunClient sound = history.upload("sound");
          RunClient unread = history.upload("unread");
          history.loseCatalog();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if (verb.equals("GET") && key.startsWith("runs/unread/")) {
                      throw new Unavailable("a part of the store is down");
                    }
                  });
          assertStaysClosed(history);

          history.stores().rebuild(history.stores().anyNode(), Optional.empty(), true);
          history.stores().awaitReady();
          sound.assertReadable();
          history.bucket().setGateway((_, _, _) -> {});
          history.rebuild();
          unread.assertReadable();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logsThatNoDiskCanReadJustNowDoNotPassForDeletedOnes(boolean setAside) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          long before = setAside ? history.backUp() : 0;
          RunClient run = history.upload("run");
          String hash = run.entry().record().trace().hash();
          history.sleep(5);
          history.restore(before);
          history.sleep(100);
          List<Path> copies =
              history.cluster().nodes().stream()
                  .map(history.stores()::folderOf)
                  .map(store -> store.resolve(setAside ? "set-aside" : "runs"))
                  .map(folder -> folder.resolve("run").resolve(hash))
                  .toList();
          for (Path copy : copies) {
            Files.move(copy, copy.resolveSibling("away"));
            Files.createDirectory(copy);
          }

          assertThat(history.stores().rebuild().failures()).isPositive();

          for (Path copy : copies) {
            Files.delete(copy);
            Files.move(copy.resolveSibling("away"), copy);
          }
          history.rebuild();
          run.assertReadable();
        });
  }

  @ParameterizedTest
  @CsvSource({"damaged,true", "damaged,false", "gone,true", "bucket,true", "bucket,false"})
  void aBatchDoesNotPassWithoutARunWhoseLogsAreLostEverywhere(String how, boolean lost) {
    Histories.play(
        "bucket".equals(how) ? Medium.BUCKET : Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("sound");
          long before = lost ? 0 : history.backUp();
          RunClient run = history.upload("run");
          history.upload("deleted").delete();
          history.sleep(5);
          destroyLogs(history, run, how);
          history.restore(before);
          history.sleep(30);

          RebuildReport report = history.stores().rebuild();
          history.stores().awaitReady();

          assertThat(report.failures()).isZero();
          assertThat(report.problems()).singleElement().asString().contains("run: no sound copy");
          assertThat(notPassing(history)).containsExactly("run");
          history.rebuild();
          assertThat(notPassing(history)).containsExactly("run");
          run.upload();
          assertThat(notPassing(history)).isEmpty();
        });
  }

  /** The damage comes too late for the scrubber. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void logsThatWereOverwrittenWithAsManyBytesDoNotPassForSound(int copies) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          String hash = run.entry().record().trace().hash();
          history.sleep(5);
          history.loseCatalog();
          for (SimulatedNode node : history.cluster().nodes().subList(0, copies)) {
            Path file = history.stores().folderOf(node, "run").resolve(hash);
            Files.write(file, new byte[(int) Files.size(file)]);
          }

          RebuildReport report = history.stores().rebuild();

          assertThat(report.failures()).isZero();
          if (copies == 3) {
            assertThat(report.problems()).singleElement().asString().contains("no sound copy");
            assertThat(notPassing(history)).containsExactly("run");
          } else {
            run.assertReadable();
          }
        });
  }

  @Test
  void norDoTheyInABucket() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          RunClient sound = history.upload("sound");
          history.bucket().overwrite("runs/run/" + run.entry().record().trace().hash());
          history.loseCatalog();

          RebuildReport report = history.stores().rebuild();

          assertThat(report.failures()).isZero();
          assertThat(report.problems()).singleElement().asString().contains("no sound copy");
          assertThat(notPassing(history)).containsExactly("run");
          sound.assertReadable();
        });
  }

  @Test
  void aRunThatTheCatalogHasGetsBackWhatItLacksThoughItsLogsAreLost() {
    for (String how : List.of("damaged", "bucket")) {
      Histories.play(
          "bucket".equals(how) ? Medium.BUCKET : Medium.DISKS,
          Histories.FORTNIGHT,
          history -> {
            RunClient run = history.upload("run");
            long before = history.backUp();
            run.pin(true);
            history.restore(before);
            destroyLogs(history, run, how);

            RebuildReport report = history.stores().rebuild();

            assertThat(run.entry().record().annotations().pinned()).as(how).isTrue();
            assertThat(report.problems()).anyMatch(problem -> problem.contains("no sound copy"));
          });
    }
  }

  @Test
  void aRunWithManyManifestsIsRebuiltThoughSomeGetIsAlwaysWrong() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          history
              .bucket()
              .setGateway(
                  (verb, _, effect) -> {
                    if (!"DELETE".equals(verb)) {
                      effect.run();
                    }
                  });
          RunClient run = history.upload("run");
          for (int i = 0; i < 150; i++) {
            run.pin(i % 2 == 1);
          }
          history.loseCatalog();
          history.bucket().setMisleading(true);

          boolean isDone = false;
          for (int tries = 0; tries < 40 && !isDone; tries++) {
            try {
              isDone = history.stores().rebuild().failures() == 0;
            } catch (IOException refused) {
              history.sleep(5);
            }
          }
          assertThat(isDone).isTrue();
        });
  }

  private static void destroyLogs(Histories history, RunClient run, String how) throws Exception {
    String hash = run.entry().record().trace().hash();
    if ("bucket".equals(how)) {
      history.bucket().lose("runs/run/" + hash);
      return;
    }
    for (SimulatedNode node : history.cluster().nodes()) {
      if ("damaged".equals(how)) {
        history.stores().damage(node, "run");
      } else {
        node.kill();
        Files.delete(history.stores().folderOf(node, "run").resolve(hash));
        Files.delete(history.stores().folderOf(node, "run"));
      }
    }
    for (String node : "gone".equals(how) ? List.of("n0", "n1", "n2") : List.<String>of()) {
      history.stores().start(node);
    }
  }

  private static List<String> notPassing(Histories history) throws IOException {
    BatchTable batches = history.catalog().batches();
    return batches.rejected("night", batches.runs("night")).stream()
        .map(BatchTable.Rejected::run)
        .toList();
  }

  @Test
  void aRebuildFailsIfTheCatalogIsReplacedInItsMiddle() {
    Histories.play(
        Medium.BUCKET,
        Histories.FORTNIGHT,
        history -> {
          long before = history.backUp();
          RunClient run = history.upload("run");
          history.restore(before);
          history.stores().awaitReady();
          history.sleep(10);
          var restored = new AtomicBoolean();
          history
              .bucket()
              .setGateway(
                  (verb, key, _) -> {
                    if ("issues/".equals(key) && "LIST".equals(verb) && !restored.getAndSet(true)) {
                      history.restore(before);
                    }
                  });
          assertThat(history.stores().rebuild().problems()).anyMatch(p -> p.contains("session"));
          history.rebuild();
          run.assertReadable();
        });
  }

  @Test
  void aNodeThatFailsItsStepsKeepsTheOthersClosed() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.sleep(5);
          history.loseCatalog();
          history.cluster().network().cut("n0", "n1");
          history.cluster().network().cut("n1", "n2");
          history.cluster().network().cut("n2", "n0");
          assertStaysClosed(history);

          history.cluster().network().heal();
          history.rebuild();
          run.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatHasNotStartedAcknowledgesNothingWithoutItsManifest(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.stores().wipe("joining");
          history.stores().start("joining", history.stores().bucket().orElse(null), false);
          history.stores().awaitReady();
          var run = new RunClient(history.cluster(), history.stores(), "run");
          assertThat(run.tryUploadOn(history.cluster().node("joining"))).isTrue();
          history.loseCatalog();
          history.rebuild();
          run.assertReadable();
        });
  }

  @ParameterizedTest
  @EnumSource
  void norAPinOrADeletion(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient pinned = history.upload("pinned");
          RunClient deleted = history.upload("deleted");
          for (String node : List.of("n0", "n1", "n2")) {
            history.stores().start(node, history.stores().bucket().orElse(null), false);
          }
          history.stores().awaitReady();
          pinned.pin(true);
          deleted.delete();

          history.loseCatalog();
          history.rebuild();

          assertThat(pinned.entry().record().annotations().pinned()).isTrue();
          assertThat(deleted.entry().exists()).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog-0", "catalog-z"})
  void aFolderWithTheMarksOfTwoCatalogsAwaitsARebuildThatLeavesOne(String otherMark) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          history.sleep(5);
          Path mark = history.stores().folderOf(history.cluster().node("n1")).resolve(otherMark);
          Files.createFile(mark);
          history.stores().start("n1");
          history.sleep(5);
          assertThat(history.stores().isReady(history.cluster().node("n1"))).isFalse();

          history.rebuild();
          assertThat(Files.exists(mark)).isFalse();
          run.assertReadable();
        });
  }

  @Test
  void aDrainDoesNotReleaseRunsThatARestoreHasLostBeforeOrAfterTheyAreSetAside() {
    for (int seconds : List.of(0, 100)) {
      Histories.play(
          Medium.DISKS,
          Histories.FORTNIGHT,
          history -> {
            long before = history.backUp();
            history.upload("run");
            history.sleep(1);
            history.restore(before);
            history.sleep(seconds);
            history.catalog().draining().update(_ -> Set.of("n1", "n2"));
            Peers peers = history.cluster().node("n0").peers();
            assertThatThrownBy(() -> DrainStatus.read(history.catalog(), peers))
                .hasMessageContaining("cluster rebuild");

            history.rebuild();
            assertThat(DrainStatus.read(history.catalog(), peers).nodes()).containsValue(1);
          });
    }
  }

  @Test
  void anAbandonedUploadWhoseNameIsDeletedLeavesNothingForARebuildToAdopt() {
    for (int secondsBefore : List.of(0, 100)) {
      Histories.play(
          Medium.DISKS,
          Histories.FORTNIGHT,
          history -> {
            SimulatedNode node = history.cluster().node("n0");
            NodeDisk disk = history.stores().diskOf(node);
            try (HashedFile tar =
                history
                    .stores()
                    .of(node)
                    .scratch()
                    .spool(new ByteArrayInputStream(new byte[9]), 9)) {
              disk.replicas().keep("run", tar);
            }
            history.sleep(secondsBefore);
            MarkTable marks = history.catalog().marks();
            marks.announce(marks.arrival(1), CallIntent.deleteRun("run"));
            history.sleep(secondsBefore == 0 ? 60 : 700);

            assertThat(disk.replicas().runs()).isEmpty();
            assertThat(disk.setAside().runs()).isEmpty();
          });
    }
  }

  private static void assertStaysClosed(Histories history)
      throws IOException, InterruptedException {
    assertThat(history.stores().rebuild().problems()).isNotEmpty();
    history.sleep(10);
    assertThat(history.cluster().nodes()).noneMatch(history.stores()::isReady);
  }
}
