package io.cutcheck.cluster.catalog.repair;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.run.LostLogs;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.List;

/** Gives the runs that have lost this file their logs back, since a sound copy has turned up. */
public record RecoverFile(StoredFile file) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    List<LostLogs.Place> places = LostLogs.in(tx, file.name()).toList();
    return places.isEmpty() ? null : FileTable.offering(tx, file, () -> recover(tx, places));
  }

  private Void recover(Transaction tx, List<LostLogs.Place> places) {
    for (LostLogs.Place place : places) {
      RunRow lost = RunTable.find(tx, place.run(), place.runId()).orElseThrow();
      LostFiles.recovered(tx, RunTable.put(tx, lost, lost.withLogs(place.slice(), lost.facts())));
    }
    // Other runs of a pack may have gone meanwhile.
    if (!places.getFirst().slice().equals(file.whole())) {
      FileTable.noteSparse(tx, file.name());
    }
    return null;
  }
}
