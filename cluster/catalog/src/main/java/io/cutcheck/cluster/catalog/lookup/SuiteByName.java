package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.Optional;

/** The text that a suite's name, bare or exact, means now. */
public record SuiteByName(String name) implements Query<Optional<String>> {
  @Override
  public Optional<String> read(Rows rows) {
    return SuiteTable.resolve(rows, name).flatMap(row -> SuiteTable.text(rows, row.version()));
  }
}
