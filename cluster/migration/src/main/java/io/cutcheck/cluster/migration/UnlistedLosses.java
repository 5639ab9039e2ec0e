package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.RowConversion;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.UnplacedLogs;

/** Versions before 3.1 did not note where a lost run's logs had lain. */
final class UnlistedLosses {
  /** Whether 3.1 has listed those runs already. */
  private record Progress(boolean done) {}

  private static final Table<Progress> PROGRESS = new Table<>("lost-survey", Progress.class);

  static final RowConversion CONVERSION =
      new RowConversion(
          "run",
          rows -> PROGRESS.get(rows).filter(Progress::done).isEmpty(),
          (tx, row) -> UnplacedLogs.note(tx, CatalogCodec.read(row.value(), RunRow.class)));

  private UnlistedLosses() {}
}
