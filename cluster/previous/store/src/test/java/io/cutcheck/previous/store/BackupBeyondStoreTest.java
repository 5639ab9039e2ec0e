package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A backup has runs of which the store has nothing. */
@Isolated
class BackupBeyondStoreTest {
  @TempDir private Path folder;

  @Test
  void theyAreNamedAndTheirBatchesDoNotPassUnlessTheirTimeIsUp() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("stored");
          RunClient deleted = new RunClient(history.cluster(), history.stores(), "deleted");
          deleted.uploadInto("gone");
          record(history, "young", List.of("tuesday"), 1, false);
          record(history, "alone", List.of(), 1, false);
          record(history, "pinned", List.of("march"), 100, true);
          record(history, "expired", List.of("april"), 15, false);
          Path file = folder.resolve("backup");
          try (OutputStream out = Files.newOutputStream(file)) {
            CatalogBackup.write(history.catalog(), out);
          }
          deleted.delete();
          history.loseCatalog();

          RebuildReport report = history.stores().rebuild(Optional.of(CatalogBackup.open(file)));

          assertThat(report.failures()).isZero();
          assertThat(report.problems())
              .map(problem -> problem.substring(0, problem.indexOf(": no sound copy")))
              .containsExactlyInAnyOrder("young", "alone", "pinned");
          BatchTable batches = history.catalog().batches();
          assertThat(batches.names()).containsExactlyInAnyOrder("night", "tuesday", "march");
          assertThat(batches.rejected("tuesday", List.of()))
              .map(BatchTable.Rejected::run)
              .containsExactly("young");
        });
  }

  /** In the catalog alone: no store hears of it. */
  private static void record(
      Histories history, String name, List<String> batches, int daysOld, boolean pinned)
      throws IOException {
    Catalog catalog = history.catalog();
    String uploaded = history.cluster().clock().now().minus(Duration.ofDays(daysOld)).toString();
    var record =
        new RunRecord(Sha256.of(new byte[1]), List.of(), batches, 1, 1, 1, true, uploaded, 0, 1);
    assertThat(
            catalog
                .change(catalog.runs().read(name))
                .put(pinned ? record.with(record.annotations().withPinned(true)) : record)
                .commit())
        .isTrue();
  }
}
