package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import java.util.Comparator;
import java.util.List;

/** The exact names that a suite's name may stand for: the newest edit first, and drafts last. */
public record ListVersions(String name) implements Query<List<String>> {
  @Override
  public List<String> read(Rows rows) {
    if (SuiteVersion.parse(name).isPresent()) {
      return SuiteTable.resolve(rows, name).map(SuiteRow::version).stream().toList();
    }
    return SuiteTable.VERSIONS
        .values(rows, name)
        .map(row -> SuiteVersion.parse(row.version()).orElseThrow())
        .sorted(Comparator.comparingInt(SuiteVersion::number).reversed())
        .map(SuiteVersion::exactName)
        .toList();
  }
}
