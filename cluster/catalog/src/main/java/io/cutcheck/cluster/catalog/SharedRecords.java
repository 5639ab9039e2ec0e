package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.catalog.IssueTable.StoredIssue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A copy of the catalog's records that belong to no run.
 *
 * @param suites their texts, by name
 * @param rejected the refused uploads, by batch
 * @param bindings as the {@link SuiteBindingTable} exports them; older copies have none
 * @param issues as the {@link IssueTable} exports them; the same
 * @param started when each batch began, which is the order of the nights; the same
 */
public record SharedRecords(
    SortedMap<String, String> suites,
    SortedMap<String, List<BatchTable.Rejected>> rejected,
    SortedMap<String, String> bindings,
    SortedMap<String, StoredIssue> issues,
    SortedMap<String, String> started) {
  public SharedRecords {
    bindings = bindings == null ? new TreeMap<>() : bindings;
    issues = issues == null ? new TreeMap<>() : issues;
    started = started == null ? new TreeMap<>() : started;
  }

  /** Nothing but one entry of the issues. */
  static SharedRecords ofIssue(String key, StoredIssue entry) {
    return new SharedRecords(
        new TreeMap<>(), new TreeMap<>(), null, new TreeMap<>(Map.of(key, entry)), null);
  }

  /**
   * These records, to be stored in place of an earlier copy. They keep what that says of issues,
   * since the catalog may have gone back in time, and nothing else has it.
   */
  public SharedRecords replacing(Optional<SharedRecords> earlier) {
    var all = new TreeMap<>(issues);
    earlier.ifPresent(
        copy -> copy.issues.forEach((key, issue) -> all.merge(key, issue, StoredIssue::orLater)));
    return new SharedRecords(suites, rejected, bindings, all, started);
  }
}
