package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.previous.catalog.ZnodeOp;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An older version's rejections have no ids, and yet stay deleted with their batch. */
@Isolated
class OlderRejectionsTest {
  private static final Rejected BROKEN = new Rejected("broken", TextNode.valueOf("why"), 0);

  @ParameterizedTest
  @CsvSource({
    "DISKS,nothing",
    "DISKS,rejected again",
    "DISKS,lost",
    "DISKS,restored",
    "BUCKET,nothing",
    "BUCKET,lost",
    "BUCKET,restored"
  })
  void theNextBatchOfTheNameDoesNotGetThem(Medium medium, String event) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          rejectAsOlderVersion(history);
          history.sleep(70);
          long before = history.backUp();
          SharedRecords stale = history.catalog().archive().sharedRecords();
          if ("rejected again".equals(event)) {
            history.catalog().batches().rejectAndCopy("night", BROKEN);
          }
          history.catalog().deleteBatch("night");
          RunClient run = history.upload("run");
          if ("lost".equals(event) || "restored".equals(event)) {
            history.restore("lost".equals(event) ? 0 : before);
          }
          history.rebuild();
          history.catalog().archive().restore(stale);

          run.assertReadable();
          assertThat(rejected(history)).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void norDoesABatchThatARunHasKeptInBeing(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          rejectAsOlderVersion(history);
          SharedRecords stale = history.catalog().archive().sharedRecords();
          history.catalog().deleteBatch("night");
          history.catalog().archive().restore(stale);

          assertThat(rejected(history)).isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"DISKS,gone", "DISKS,kept", "DISKS,restored", "BUCKET,gone", "BUCKET,restored"})
  void oneThatComesAgainAfterTheDeletionStays(Medium medium, String batch) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          if ("kept".equals(batch)) {
            history.upload("run");
          }
          rejectAsOlderVersion(history);
          long before = history.backUp();
          history.catalog().deleteBatch("night");
          if ("restored".equals(batch)) {
            history.restore(before);
          }
          history.sleep("restored".equals(batch) ? 130 : 1);
          rejectAsOlderVersion(history);
          history.rebuild();
          assertThat(rejected(history)).containsExactly("broken");

          history.sleep(70);
          history.loseCatalog();
          history.rebuild();
          assertThat(rejected(history)).containsExactly("broken");
        });
  }

  /** It has no ids, and replaces an earlier one. */
  private static void rejectAsOlderVersion(Histories history) throws IOException {
    Catalog catalog = history.catalog();
    catalog.missing().noteOlderVersion();
    var rejected = new TreeMap<>(Map.of("night", List.of(BROKEN)));
    catalog.archive().restore(new SharedRecords(new TreeMap<>(), rejected, null, null, null));
    String path = SharedRecords.PATHS.get(1).replace("*", "night") + "/broken";
    var latest = new Rejected("broken", BROKEN.problem(), catalog.clock().now());
    var write = new ZnodeOp(ZnodeOp.Type.SET, path, CatalogJson.toBytes(latest), -1);
    assertThat(history.cluster().node("n0").tree().commit(List.of(write))).isTrue();
  }

  private static List<String> rejected(Histories history) throws IOException {
    return history.catalog().batches().rejected("night", List.of()).stream()
        .map(Rejected::run)
        .toList();
  }
}
