package io.cutcheck.cluster.store;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a rebuild did.
 *
 * @param runs how many it added to the catalog
 * @param completed how many runs were there already, and got checks, verdicts or batches back
 * @param undescribed how many of the added runs had only their logs, and no manifest
 * @param problems what it could not restore, and why; only the first hundred
 */
public record RebuildReport(int runs, int completed, int undescribed, List<String> problems) {
  static final RebuildReport NOTHING = new RebuildReport(0, 0, 0, List.of());
  private static final int MOST_PROBLEMS = 100;

  static RebuildReport problem(String text) {
    return new RebuildReport(0, 0, 0, List.of(text));
  }

  RebuildReport plus(RebuildReport other) {
    return new RebuildReport(
        runs + other.runs,
        completed + other.completed,
        undescribed + other.undescribed,
        Stream.concat(problems.stream(), other.problems.stream())
            .distinct()
            .limit(MOST_PROBLEMS)
            .toList());
  }
}
