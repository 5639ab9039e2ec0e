package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sum of a batch's results for one version.
 *
 * @param runs how many members it was asked of
 * @param failed how many of them have a verdict that differs from its expect
 * @param statuses for each question, how many have each letter of {@link Results#statuses}
 */
public record Totals(String version, int runs, int failed, List<Map<Character, Integer>> statuses) {
  public static Totals none(String version) {
    return new Totals(version, 0, 0, List.of());
  }

  /**
   * @param sign 1 to add a member's letters, and -1 to take them away
   */
  public Totals plus(String letters, List<Failure> failures, int sign) {
    boolean fails = failures.stream().anyMatch(it -> "failed".equals(it.kind()));
    var sums = new ArrayList<Map<Character, Integer>>();
    for (int at = 0; at < letters.length(); at++) {
      var counts = new TreeMap<Character, Integer>(runs == 0 ? Map.of() : statuses.get(at));
      counts.merge(letters.charAt(at), sign, (old, more) -> old + more == 0 ? null : old + more);
      sums.add(counts);
    }
    return new Totals(version, runs + sign, fails ? failed + sign : failed, sums);
  }
}
