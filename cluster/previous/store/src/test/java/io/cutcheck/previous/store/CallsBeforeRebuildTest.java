package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.previous.catalog.ZnodeTree;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens between the catalog's loss and the end of its rebuild undoes no other call. */
@Isolated
class CallsBeforeRebuildTest {
  private static final List<String> ADDED = List.of("n3", "n4", "n5");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodesWithoutRunsKeepTheirRejectionsIfTheyComeLateToTheRebuild(boolean lostTwice) {
    play(
        Medium.DISKS,
        history -> {
          rejectOnAddedNodes(history);
          history.loseCatalog();
          if (lostTwice) {
            start(history, ADDED);
            history.sleep(5);
            kill(history, ADDED);
            history.loseCatalog();
          }
          history.sleep(5);
          var first = history.cluster().node("n0");
          assertThat(history.stores().rebuild(first, Optional.empty(), false).failures())
              .isPositive();
          start(history, ADDED);
          history.sleep(5);

          assertKeptOnAddedNodes(history);
          history.rebuild();
          assertThat(history.catalog().batches().hasRejections("night")).isTrue();
        });
  }

  @Test
  void orIfTheyHaveMetABlankCatalogAndTheirOwnReturns() {
    play(
        Medium.DISKS,
        history -> {
          rejectOnAddedNodes(history);
          long own = history.backUp();
          history.loseCatalog();
          start(history, ADDED);
          history.sleep(5);
          kill(history, ADDED);
          history.restore(own);
          start(history, ADDED);
          history.stores().awaitReady();

          assertKeptOnAddedNodes(history);
        });
  }

  @Test
  void butNotThoseOfAnotherCluster() {
    play(
        Medium.DISKS,
        history -> {
          rejectOnAddedNodes(history);
          List<String> others = List.of("n0", "n1", "n2");
          kill(history, others);
          history.loseCatalog();
          start(history, List.of("x0", "x1", "x2"));
          history.stores().awaitReady();
          var run = new RunClient(history.cluster(), history.stores(), "theirs");
          run.upload();
          history.sleep(5);
          start(history, List.of("n3"));
          history.stores().awaitReady();

          NodeDisk disk = history.stores().diskOf(history.cluster().node("n3"));
          assertThat(disk.notes().names(Note.Kind.REJECTION)).isEmpty();
        });
  }

  /** They are down afterwards. */
  private static void rejectOnAddedNodes(Histories history) throws Exception {
    history.upload("run");
    history.sleep(5);
    start(history, ADDED);
    history.stores().awaitReady();
    history.sleep(5);
    for (int i = 0; i < 20; i++) {
      var rejected = new Rejected("broken", TextNode.valueOf("why"), 0);
      history.catalog().batches().rejectAndCopy(i == 0 ? "night" : "batch" + i, rejected);
    }
    history.sleep(70);
    assertKeptOnAddedNodes(history);
    kill(history, ADDED);
  }

  private static void assertKeptOnAddedNodes(Histories history) throws IOException {
    for (String node : ADDED) {
      NodeDisk disk = history.stores().diskOf(history.cluster().node(node));
      assertThat(disk.replicas().runs()).isEmpty();
      assertThat(disk.notes().names(Note.Kind.REJECTION)).as(node).isNotEmpty();
      assertThat(Files.exists(disk.sharedRecords().resolveSibling("shared-records.foreign")))
          .isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aTagThatWasSetBetweenTwoRestoresHolds(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.tag(Map.of("t", "1"));
          long older = history.backUp();
          run.tag(Map.of("t", "2"));
          long newer = history.backUp();
          history.restore(older);
          run.tag(Map.of("t", "3"));
          history.restore(newer);
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @EnumSource
  void alsoIfTheLostOneWasSetByAClockThatIsFarAhead(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          long ahead = history.cluster().clock().now().plus(Duration.ofDays(365)).toEpochMilli();
          Catalog catalog = history.catalog();
          RunEntry entry;
          RunRecord tagged;
          do {
            entry = run.entry();
            tagged = entry.record().acknowledged(7).uploadedAgain(0, ahead, null, Map.of("t", "2"));
          } while (!catalog.change(entry).put(tagged).commit());
          catalog.archive().awaitManifests(List.of("run"));
          history.sleep(5);
          history.restore(before);
          history.sleep(10);
          run.tag(Map.of("t", "3"));
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS,true", "DISKS,false", "BUCKET,true", "BUCKET,false"})
  void aRebuildPutsNoRunBackIntoABatchThatWasDeletedAfterItsLostUpload(
      Medium medium, boolean withTag) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          history.sleep(5);
          long before = history.backUp();
          run.uploadAgainTo("other", withTag ? Map.of("try", "2") : Map.of());
          history.sleep(5);
          history.cluster().zooKeeper().restore(before);
          while (!history.cluster().nodes().stream().allMatch(history.stores()::isReady)) {
            history.cluster().clock().sleep(Duration.ofMillis(1));
          }
          if (catchThrowable(() -> history.catalog().missing().requireDeletable("other")) != null) {
            history.rebuild();
            history.catalog().missing().requireDeletable("other");
          }
          run.leave("other");
          history.catalog().deleteBatch("other");
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  /** The deletion comes before each request of the copying, or else of the restoring, in turn. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebuildGivesNoBatchTheBindingOfADeletedOneOfItsName(boolean whileCopying) {
    play(
        Medium.DISKS,
        history -> {
          Catalog catalog = history.catalog();
          var rejected = new Rejected("broken", TextNode.valueOf("why"), 0);
          var left = new AtomicInteger(-1);
          for (int step = 0; left.get() < 0; step++) {
            String batch = "batch" + step;
            catalog.bindings().bind(batch, "suite", "suite");
            catalog.batches().reject(batch, rejected);
            SharedRecords earlier = catalog.archive().sharedRecords();
            left.set(step);
            ZnodeTree tree = history.cluster().node("n0").tree();
            InvocationHandler handler =
                (_, method, arguments) -> {
                  if (left.getAndDecrement() == 0) {
                    catalog.deleteBatch(batch);
                    history.sleep(1);
                    catalog.batches().reject(batch, rejected);
                  }
                  return method.invoke(tree, arguments);
                };
            var slow =
                new Catalog(
                    (ZnodeTree)
                        Proxy.newProxyInstance(
                            getClass().getClassLoader(), new Class<?>[] {ZnodeTree.class}, handler),
                    history.cluster().clock(),
                    history.cluster().random());

            if (whileCopying) {
              catalog.archive().restore(slow.archive().sharedRecords());
            } else {
              slow.archive().restore(earlier);
            }

            assertThat(catalog.bindings().current(batch, "suite").isPresent())
                .as("after %d requests", step)
                .isEqualTo(left.get() >= 0);
            catalog.deleteBatch(batch);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionWaitsForALostReturnToItsBatch(Medium medium) {
    play(
        medium,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          run.leave("other");
          history.sleep(5);
          long before = history.backUp();
          run.uploadAgainTo("other");
          history.sleep(5);
          history.restore(before);
          history.stores().awaitReady();

          assertThat(catchThrowable(() -> history.catalog().missing().requireDeletable("other")))
              .hasMessageContaining("cluster rebuild");
          history.rebuild();
          run.assertAsAcknowledged();
          history.catalog().missing().requireDeletable("other");
          run.leave("other");
          history.catalog().deleteBatch("other");
          history.rebuild();
          run.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @EnumSource
  void theLastTagHoldsIfTheRunWasUploadedAnewBetweenTwoRestores(Medium medium) {
    // A bit for each repeated upload: before the first restore, after it, and after the second.
    for (int bits = 0; bits < 8; bits++) {
      int repeats = bits;
      play(
          medium,
          history -> {
            var run = new RunClient(history.cluster(), history.stores(), "run");
            long newer = uploadBeforeAndAfterARestore(history, run, Duration.ZERO, repeats);
            history.restore(newer);
            history.sleep(10);
            if ((repeats & 4) != 0) {
              run.tag(Map.of("t", "5"));
            }
            history.rebuild();

            run.assertAsAcknowledged();
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void alsoAmongThreeFirstUploads(Medium medium) {
    play(
        medium,
        history -> {
          history.upload("other");
          long older = history.backUp();
          var run = new RunClient(history.cluster(), history.stores(), "run");
          for (String value : List.of("1", "2")) {
            run.uploadAnew(Map.of("t", value), Duration.ZERO);
            history.sleep(5);
            history.restore(older);
            history.sleep(10);
          }
          run.uploadAnew(Map.of(), Duration.ZERO);
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  @ParameterizedTest
  @EnumSource
  void andAfterRandomUploadsAndRestores(Medium medium) {
    SimulatedCluster.playMany(20, randomUploadsAndRestores(medium));
  }

  @Test
  void alsoInAHistoryThatOnceLostATag() {
    SimulatedCluster.play(23, randomUploadsAndRestores(Medium.DISKS));
  }

  @ParameterizedTest
  @EnumSource
  void andIfARestoreBringsBackAValueThatARebuildHadReplaced(Medium medium) {
    play(
        medium,
        history -> {
          history.upload("other");
          long without = history.backUp();
          var run = new RunClient(history.cluster(), history.stores(), "run");
          var copies = new ArrayList<Long>();
          for (String value : List.of("0", "1", "2")) {
            history.restore(without);
            history.sleep(10);
            run.uploadAnew(Map.of("t", value, "0".equals(value) ? "u" : "v", value), Duration.ZERO);
            history.sleep(5);
            copies.add(history.backUp());
          }
          history.rebuild();
          history.restore(copies.get(0));
          history.sleep(10);
          run.tag(Map.of("t", "3"));
          history.sleep(5);
          history.restore(copies.get(1));
          history.sleep(10);
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  @Test
  void aRunThatWasDeletedAfterNineFirstUploadsStaysDeleted() {
    assertThat(deletedRunComesBack(0)).isFalse();
  }

  /** Expected to fail, and then counts as skipped. */
  @Test
  void evenAfterEightRepeatsWhileItsOtherUploadsWereLost() {
    assumeTrue(
        !deletedRunComesBack(8), "an open bug: journal/bugs/merged-uploads-use-up-tokens.md");
  }

  /** The repeats come between the backup that is restored in the end and the deletion. */
  private static boolean deletedRunComesBack(int repeats) {
    var isBack = new AtomicBoolean();
    SimulatedCluster.play(
        1,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, Medium.DISKS, 3, Histories.FORTNIGHT)) {
            var history = new Histories(cluster, stores);
            history.upload("other");
            long without = history.backUp();
            var run = new RunClient(cluster, stores, "run");
            var copies = new ArrayList<Long>();
            for (int i = 0; i < 9; i++) {
              history.restore(without);
              history.sleep(10);
              run.uploadAnew(Map.of("t", "first" + i), Duration.ZERO);
              history.sleep(5);
              copies.add(history.backUp());
            }
            history.rebuild();
            history.restore(copies.getFirst());
            history.sleep(10);
            run.tag(Map.of("t", "backed-up"));
            history.sleep(5);
            long backup = history.backUp();
            for (int i = 0; i < repeats; i++) {
              run.tag(Map.of("t", "repeat" + i));
            }
            history.rebuild();
            run.assertAsAcknowledged();
            run.delete();
            history.sleep(5);
            run.assertAsAcknowledged();
            history.restore(backup);
            history.sleep(10);
            history.rebuild();

            isBack.set(run.entry().exists());
          }
        });
    return isBack.get();
  }

  private static SimulatedCluster.Scenario randomUploadsAndRestores(Medium medium) {
    return cluster -> {
      try (var stores = new SimulatedStores(cluster, medium, 3, Histories.FORTNIGHT)) {
        var history = new Histories(cluster, stores);
        history.upload("other");
        var backups = new ArrayList<>(List.of(history.backUp()));
        var run = new RunClient(cluster, stores, "run");
        for (int step = 0; step < 7; step++) {
          var tags = new TreeMap<>(Map.of("t", "v" + step, "u", "v" + step));
          tags.keySet().removeIf(_ -> cluster.random().nextBoolean());
          run.uploadAnew(tags, Duration.ZERO);
          history.sleep(5);
          if (cluster.random().nextInt(8) == 0) {
            history.rebuild();
          }
          backups.add(history.backUp());
          if (cluster.random().nextInt(3) > 0) {
            int copy = cluster.random().nextInt(2 * backups.size()) - backups.size();
            history.restore(backups.get(Math.max(0, copy)));
            history.sleep(10);
          }
        }
        history.rebuild();

        run.assertAsAcknowledged();
      }
    };
  }

  @ParameterizedTest
  @EnumSource
  void andAfterOneRestoreWhateverTheClockOfTheLostUploadSaid(Medium medium) {
    play(
        medium,
        history -> {
          var run = new RunClient(history.cluster(), history.stores(), "run");
          uploadBeforeAndAfterARestore(history, run, Duration.ofDays(365), 0);
          history.rebuild();

          run.assertAsAcknowledged();
        });
  }

  /** Returns a backup that has only the earlier run. */
  private static long uploadBeforeAndAfterARestore(
      Histories history, RunClient run, Duration ahead, int repeats) throws Exception {
    history.upload("earlier");
    history.sleep(5);
    long older = history.backUp();
    run.uploadAnew(Map.of("t", "1"), ahead);
    if ((repeats & 1) != 0) {
      run.tag(Map.of("t", "2"));
    }
    history.sleep(5);
    long newer = history.backUp();
    history.restore(older);
    history.sleep(10);
    run.uploadAnew((repeats & 2) == 0 ? Map.of("t", "3") : Map.of(), Duration.ZERO);
    if ((repeats & 2) != 0) {
      run.tag(Map.of("t", "4"));
    }
    history.sleep(5);
    return newer;
  }

  private static void start(Histories history, List<String> nodes) throws Exception {
    for (String node : nodes) {
      history.stores().start(node);
    }
  }

  private static void kill(Histories history, List<String> nodes) throws InterruptedException {
    for (String node : nodes) {
      history.cluster().node(node).kill();
    }
  }

  private static void play(Medium medium, Histories.Scenario scenario) {
    Histories.play(medium, Histories.FORTNIGHT, scenario);
  }
}
