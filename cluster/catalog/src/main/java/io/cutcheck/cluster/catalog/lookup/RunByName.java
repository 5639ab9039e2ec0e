package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.Optional;

/** The run that has this name now. */
public record RunByName(String name) implements Query<Optional<RunRow>> {
  @Override
  public Optional<RunRow> read(Rows rows) {
    return RunTable.shown(rows, name);
  }
}
