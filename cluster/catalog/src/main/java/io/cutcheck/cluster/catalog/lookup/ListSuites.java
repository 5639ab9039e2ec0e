package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import java.util.SortedMap;
import java.util.TreeMap;

/** The suites that are not deleted, each with the number of its last edit. */
public record ListSuites(String prefix) implements Query<SortedMap<String, Integer>> {
  @Override
  public SortedMap<String, Integer> read(Rows rows) {
    var numbers = new TreeMap<String, Integer>();
    SuiteTable.NAMES
        .between(rows, SuiteTable.NAMES.key(prefix), SuiteTable.NAMES.key().end())
        .map(Table.Entry::value)
        .takeWhile(bare -> bare.name().startsWith(prefix))
        .filter(bare -> bare.meaning().value() != null)
        .forEach(bare -> numbers.put(bare.name(), bare.lastNumber()));
    return numbers;
  }
}
