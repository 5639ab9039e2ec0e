package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Suites, bindings and rejected uploads outlive the catalog, and a deleted batch does not. */
@Isolated
class SharedRecordsAfterLossTest {
  @ParameterizedTest
  @EnumSource
  void anEditAndABindingSurviveTheCatalogAndTheirNodeFromTheMomentThatTheyReturn(Medium medium) {
    for (boolean binds : List.of(true, false)) {
      Histories.play(
          medium,
          Histories.FORTNIGHT,
          history -> {
            history.upload("run");
            history.sleep(5);
            SimulatedNode node = history.cluster().node("n2");
            node.call(
                () ->
                    binds
                        ? node.catalog().bindings().bind("night", "suite", "suite")
                        : node.catalog().suites().put("suite@v2", "edited"));
            SharedRecords acknowledged = node.catalog().archive().sharedRecords();
            node.kill();
            history.stores().wipe("n2");
            history.cluster().zooKeeper().restore(0);
            history.stores().start("n2");
            history.sleep(3);
            history.rebuild();

            SharedRecords rebuilt = history.catalog().archive().sharedRecords();
            assertThat(rebuilt.suites()).isEqualTo(acknowledged.suites());
            assertThat(rebuilt.bindings()).isEqualTo(acknowledged.bindings());
          });
    }
  }

  /** Its own copy has failed, or in a bucket a slow writer of all the records has replaced it. */
  @ParameterizedTest
  @EnumSource
  void aBindingThatNoCopyHasComesBackWithTheRunThatUsedIt(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.catalog().suites().put("suite", "text");
          history.catalog().suites().put("suite@v2", "edited");
          SharedRecords stale = history.catalog().archive().sharedRecords();
          history.catalog().bindings().bind("night", "suite", "suite");
          history.upload("run");
          history.loseCatalog();
          for (SimulatedNode node : history.cluster().nodes()) {
            if (medium == Medium.DISKS) {
              DurableFiles.write(history.stores().diskOf(node).sharedRecords(), stale);
            } else {
              history.bucket().seenBy(node).put("shared-records", RecordCodec.encode(stale));
            }
          }
          history.rebuild();

          assertThat(history.catalog().bindings().read("night", "suite")).contains("suite");
        });
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatHasLostItsLastRunDoesNotDateTheNextOfItsName(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient first = history.upload("first");
          new RunClient(history.cluster(), history.stores(), "between").uploadInto("between");
          long before = history.backUp();
          first.delete();
          while (history.catalog().batches().read("night").isPresent()) {
            history.sleep(60);
          }
          history.upload("later");
          List<BatchTable.Batch> acknowledged = history.catalog().batches().list();
          history.restore(before);
          history.rebuild();

          assertThat(history.catalog().batches().list()).isEqualTo(acknowledged);
        });
  }

  @ParameterizedTest
  @EnumSource
  void soDoesABatchsRejection(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          history.sleep(5);
          SimulatedNode node = history.cluster().node("n2");
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
          node.call(
              () -> {
                node.catalog().batches().rejectAndCopy("night", rejected);
                return null;
              });
          node.kill();
          history.stores().wipe("n2");
          history.cluster().zooKeeper().restore(0);
          history.stores().start("n2");
          history.sleep(3);
          history.rebuild();

          assertThat(history.catalog().batches().rejected("night", List.of())).hasSize(1);
        });
  }

  /** In another order, tonight's new failure would pass for one that an earlier night had. */
  @ParameterizedTest
  @EnumSource
  void andTheOrderOfTheNights(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
          history.upload("first");
          history.catalog().batches().rejectAndCopy("tue", rejected);
          for (String night : List.of("wed", "thu", "fri")) {
            new RunClient(history.cluster(), history.stores(), night).uploadInto(night);
          }
          List<BatchTable.Batch> acknowledged = history.catalog().batches().list();
          history.cluster().node("n2").kill();
          history.stores().wipe("n2");
          history.cluster().zooKeeper().restore(0);
          history.stores().start("n2");
          history.sleep(3);
          history.rebuild();

          assertThat(history.catalog().batches().list()).hasSize(5).isEqualTo(acknowledged);
        });
  }

  @ParameterizedTest
  @EnumSource
  void soDoARejectionAndWarningsThatFollowManyMendedOnes(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          var members = new ArrayList<>(List.of("warned"));
          history.upload("warned");
          for (int i = 0; i < 10; i++) {
            members.add("mended-" + i);
            history.catalog().batches().reject("night", rejection(members.getLast()));
            history.upload(members.getLast());
          }
          Catalog catalog = history.catalog();
          for (String member : members) {
            RunEntry run = catalog.runs().read(member);
            assertThat(
                    catalog
                        .change(run)
                        .put(run.record().renewed(catalog.clock().now(), "night"))
                        .commit())
                .isTrue();
          }
          history.sleep(5);
          SimulatedNode node = history.cluster().node("n2");
          node.call(
              () -> {
                node.catalog().batches().rejectAndCopy("night", rejection("broken"));
                var warned = BatchTable.Rejected.ofWarnings("warned", List.of("unsealed"), 0);
                node.catalog().batches().rejectAndCopy("night", warned);
                return null;
              });
          node.kill();
          history.stores().wipe("n2");
          history.cluster().zooKeeper().restore(0);
          history.stores().start("n2");
          history.sleep(3);
          history.rebuild();

          BatchTable batches = history.catalog().batches();
          assertThat(batches.rejected("night", members)).hasSize(1);
          assertThat(batches.warnings("night", members))
              .isEqualTo(Map.of("warned", List.of("unsealed")));
        });
  }

  private static BatchTable.Rejected rejection(String run) {
    return new BatchTable.Rejected(run, TextNode.valueOf("why"), 0);
  }

  @ParameterizedTest
  @EnumSource
  void whatARestoreHasLostWaitsForALateRebuild(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          long before = history.backUp();
          history.catalog().suites().put("suite@v2", "edited");
          fillBatch(history);
          history.restore(before);
          history.sleep(300);
          history.rebuild();

          assertThat(history.catalog().suites().read("suite@v2")).contains("edited");
          assertThat(history.catalog().bindings().read("batch", "suite")).contains("suite");
          assertThat(history.catalog().batches().rejected("batch", List.of())).hasSize(1);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatWasDeletedOrHasExpiredDoesNotComeBack(Medium medium) {
    for (boolean deleted : List.of(true, false)) {
      Histories.play(
          medium,
          deleted ? Histories.FORTNIGHT : Duration.ofSeconds(200),
          history -> {
            fillBatch(history);
            if (deleted) {
              history.catalog().tombstones().addBatch("batch");
              history.catalog().batches().expire("batch", Long.MAX_VALUE);
              history.catalog().bindings().remove("batch");
            }
            history.sleep(500);
            history.rebuild();

            assertThat(history.catalog().batches().names()).isEmpty();
            assertThat(history.catalog().bindings().read("batch", "suite")).isEmpty();
          });
    }
  }

  @Test
  void anEditWaitsNoLongerForAllThatWasStoredBefore() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          long early = nanosToStore(history, 0, 30);
          nanosToStore(history, 30, 200);
          assertThat(nanosToStore(history, 200, 230)).isLessThan(3 * early);
        });
  }

  private static long nanosToStore(Histories history, int from, int to) throws IOException {
    long start = history.cluster().clock().nanoTime();
    for (int number = from; number < to; number++) {
      history.catalog().suites().put("suite-" + number, "text");
      history.catalog().bindings().bind("night-" + number, "suite", "suite-" + number);
    }
    return history.cluster().clock().nanoTime() - start;
  }

  @ParameterizedTest
  @EnumSource
  void anyNodeCanRecallTheVersionsThatARestoreHasLost(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          history.catalog().suites().recall();
          long before = history.backUp();
          history.catalog().suites().put("suite@v2", "edited");
          history.sleep(5);
          history.restore(before);
          history.stores().awaitReady();

          SimulatedNode node = history.stores().anyNode();
          node.catalog().suites().recall();

          assertThat(node.catalog().suites().read("suite@v2")).contains("edited");
        });
  }

  private static void fillBatch(Histories history) throws IOException, InterruptedException {
    Catalog catalog = history.catalog();
    catalog.bindings().bind("batch", "suite", "suite");
    catalog
        .batches()
        .reject(
            "batch",
            new BatchTable.Rejected("broken", TextNode.valueOf("why"), catalog.clock().now()));
    history.sleep(70);
  }
}
