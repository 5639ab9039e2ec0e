package io.cutcheck.cluster.catalog;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A copy of the catalog's records that belong to no run.
 *
 * @param suites their texts, by name
 * @param rejected the refused uploads, by batch
 * @param bindings as the {@link SuiteBindingTable} exports them; older copies have none
 */
public record SharedRecords(
    SortedMap<String, String> suites,
    SortedMap<String, List<BatchTable.Rejected>> rejected,
    SortedMap<String, String> bindings) {
  public SharedRecords {
    bindings = bindings == null ? new TreeMap<>() : bindings;
  }
}
