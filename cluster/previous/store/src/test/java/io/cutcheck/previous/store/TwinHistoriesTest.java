package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Why some open bugs can't be fixed. Each test plays one history, and then a call through an older
 * version that makes it another, which needs the opposite answer. Both end with the same copy of
 * the catalog, or with none, and with the same bytes on every disk.
 */
@Isolated
class TwinHistoriesTest {
  /** The nodes are stopped, and this does to their catalog and disks what an older version does. */
  private record OlderVersion(Histories history, List<SimulatedNode> nodes, Catalog catalog) {
    static OlderVersion takeOver(Histories history) throws IOException, InterruptedException {
      history.sleep(5);
      List<SimulatedNode> nodes = history.cluster().nodes();
      for (SimulatedNode node : nodes) {
        node.kill();
      }
      return new OlderVersion(history, nodes, history.cluster().start("older", "").catalog());
    }

    RunEntry run() throws IOException {
      catalog.catchUp();
      return catalog.runs().read("run");
    }

    /** It keeps no tokens, and does not count how often a run has left a batch. */
    void commit(UnaryOperator<RunRecord> change) throws IOException {
      RunEntry run = run();
      ObjectNode json = CatalogJson.MAPPER.valueToTree(change.apply(run.record()));
      RunRecord older = CatalogJson.MAPPER.convertValue(json.without("acks"), RunRecord.class);
      assertThat(catalog.change(run).put(older).commit()).isTrue();
    }

    /** Version 2.0 does that after each commit, unless it is killed first. */
    void storeManifests() throws IOException {
      for (SimulatedNode node : nodes) {
        history.stores().diskOf(node).manifests().write(RunManifest.of("run", run().record()));
      }
    }

    Map<Path, Blob> disks() throws IOException {
      var all = new TreeMap<Path, Blob>();
      for (SimulatedNode node : nodes) {
        try (Stream<Path> files = Files.walk(history.stores().folderOf(node))) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            all.put(file, Sha256.of(Files.readAllBytes(file)));
          }
        }
      }
      assertThat(all).isNotEmpty();
      return all;
    }
  }

  /** For older-versions-changes-stay-unordered. */
  @Test
  void aLostReturnToABatchLooksLikeItsSecondDeletion() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          run.uploadAgainTo("other");
          run.leave("other");
          var older = OlderVersion.takeOver(history);
          RunRecord left = older.run().record();
          older.commit(record -> record.renewed(record.clock(), "other"));
          older.storeManifests();
          older.commit(_ -> left);
          Map<Path, Blob> ifDeleted = older.disks();
          assertThat(older.run().record().batches()).doesNotContain("other");

          // The catalog is copied here, and restored after this call.
          older.commit(record -> record.renewed(record.clock(), "other"));
          older.storeManifests();

          assertThat(older.run().record().batches()).contains("other");
          assertThat(older.disks()).isEqualTo(ifDeleted);
        });
  }

  /** For the same bug. */
  @Test
  void aLostValueOfATagLooksLikeAnEarlierOne() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          var older = OlderVersion.takeOver(history);
          older.commit(tagged("1"));
          older.storeManifests();
          older.commit(tagged("2"));
          Map<Path, Blob> ifTwo = older.disks();
          assertThat(older.run().record().annotations().tags()).containsEntry("build", "2");

          // The catalog is copied here, and restored after this call.
          older.commit(tagged("1"));
          older.storeManifests();

          assertThat(older.run().record().annotations().tags()).containsEntry("build", "1");
          assertThat(older.disks()).isEqualTo(ifTwo);
        });
  }

  private static UnaryOperator<RunRecord> tagged(String build) {
    return record -> record.with(record.annotations().withTags(Map.of("build", build)));
  }

  /**
   * For half-deleted-batch-of-an-upgrade-is-shown. The repeat comes through 1.0 at any time, or
   * through 2.0 while the clock is no further than at the run's last upload.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRepeatDuringADeletionLooksLikeNone(boolean isVersionOne) {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          Catalog newer = history.catalog();
          var call = newer.marks().arrival(1);
          newer.notes().ofBatchDeletions().begin("night", List.of("run"), call, true);
          var older = OlderVersion.takeOver(history);
          older.commit(record -> record);
          older.storeManifests();
          Map<Path, Blob> ifItIsToGo = older.disks();

          // The catalog is lost after this call.
          long now = older.catalog().clock().now() + (isVersionOne ? 600_000 : 0);
          older.commit(record -> record.renewed(now, "night"));
          if (!isVersionOne) {
            older.storeManifests();
          }

          assertThat(older.disks()).isEqualTo(ifItIsToGo);
        });
  }
}
