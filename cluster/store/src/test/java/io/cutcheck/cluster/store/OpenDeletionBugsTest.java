package io.cutcheck.cluster.store;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.cluster.catalog.BatchTable.Rejected;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows the open bugs of deletions. Each test is expected to fail, and then counts as skipped. */
@Isolated
class OpenDeletionBugsTest {
  private interface Promise {
    boolean isKept(Histories history) throws Exception;
  }

  @ParameterizedTest
  @EnumSource
  void aDeletionSparesARunThatAnOlderVersionHasAcknowledgedInTheSameTick(Medium medium) {
    expectedToFail(
        "note-takes-older-versions-repeat",
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          long before = history.backUp();
          history.catalog().deleteRun("run");
          history.catalog().notes().awaitDeletions();
          history.restore(before);
          history.stores().awaitReady();
          uploadAgainAsOlderVersion(history);
          history.rebuild();
          return run.entry().exists();
        });
  }

  @Test
  void aDeletedRunStaysAwayThoughADiskReturnsAfterTheRetentionTime() {
    expectedToFail(
        "long-absent-disk-returns-deleted-run",
        Medium.DISKS,
        Duration.ofSeconds(20),
        history -> {
          RunClient run = history.upload("run");
          history.sleep(1);
          history.cluster().node("n2").kill();
          run.delete();
          history.sleep(1500); // Until the sweeps have met its tombstone and its notes.
          start(history, "n2");
          history.rebuild();
          return !run.entry().exists();
        });
  }

  @ParameterizedTest
  @EnumSource
  void theRejectionsOfABatchThatAnOlderVersionHasDeletedStayOutOfTheNext(Medium medium) {
    expectedToFail(
        "older-versions-deletion-leaves-rejections",
        medium,
        Histories.FORTNIGHT,
        history -> {
          Catalog catalog = history.catalog();
          var rejected = new Rejected("broken", TextNode.valueOf("why"), catalog.clock().now());
          catalog.batches().rejectAndCopy("night", rejected);
          catalog.missing().noteOlderVersion();
          catalog.batches().expire("night", Long.MAX_VALUE); // So an older version deletes it.
          history.upload("run");
          start(history, "n0");
          return history.catalog().batches().rejected("night", List.of()).isEmpty();
        });
  }

  private static void expectedToFail(
      String bug, Medium medium, Duration retention, Promise promise) {
    var kept = new ArrayList<Boolean>();
    Histories.play(medium, retention, history -> kept.add(promise.isKept(history)));
    assumeFalse(kept.contains(false), "an open bug: journal/bugs/" + bug + ".md");
  }

  private static void start(Histories history, String... nodes) throws Exception {
    for (String node : nodes) {
      history.stores().start(node);
    }
    history.stores().awaitReady();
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
