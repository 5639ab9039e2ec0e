package io.cutcheck.previous.store;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a rebuild did.
 *
 * @param runs how many it added to the catalog
 * @param completed how many runs were there already, and got checks, verdicts or batches back
 * @param undescribed how many of the added runs had only their logs, and no manifest
 * @param problems what it could not restore, and why; only the first hundred
 * @param failures how many of the problems are something that could not be read, and no clash
 */
public record RebuildReport(
    int runs, int completed, int undescribed, List<String> problems, int failures) {
  static final RebuildReport NOTHING = of(0, 0, 0);
  private static final int MOST_PROBLEMS = 100;
  private static final String FAILED = " failed, so rebuild again: ";

  public RebuildReport {
    // An older node does not count them.
    failures =
        Math.max(failures, (int) problems.stream().filter(text -> text.contains(FAILED)).count());
  }

  static RebuildReport of(int runs, int completed, int undescribed) {
    return new RebuildReport(runs, completed, undescribed, List.of(), 0);
  }

  static RebuildReport problem(String text) {
    return new RebuildReport(0, 0, 0, List.of(text), 0);
  }

  static RebuildReport failure(String subject, String why) {
    return problem(subject + FAILED + why);
  }

  RebuildReport plus(RebuildReport other) {
    return new RebuildReport(
        runs + other.runs,
        completed + other.completed,
        undescribed + other.undescribed,
        Stream.concat(problems.stream(), other.problems.stream())
            .distinct()
            .limit(MOST_PROBLEMS)
            .toList(),
        failures + other.failures);
  }
}
