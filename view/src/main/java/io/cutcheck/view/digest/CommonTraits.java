package io.cutcheck.view.digest;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds what the runs of a group have in common: tags that passing runs lack, and events. */
final class CommonTraits {
  /** Anything is common to one run. */
  private static final int FEWEST_RUNS = 2;

  private static final double COMMON_SHARE = 0.8;
  private static final int MOST_LISTED = 4;

  private CommonTraits() {}

  /** The tags that most of the group has, and that are at most half as common in passing runs. */
  static List<BatchDigest.CommonTag> tags(List<RunTraits> group, PassingRuns passing) {
    Map<String, Integer> common = common(group.stream().map(RunTraits::tags), group.size());
    if (common.isEmpty() || passing.count() == 0) {
      return List.of();
    }
    Map<String, Integer> elsewhere = passing.having(common.keySet());
    return common.keySet().stream()
        .map(
            tag ->
                new BatchDigest.CommonTag(
                    tag, common.get(tag), elsewhere.get(tag), passing.count()))
        .filter(tag -> 2L * tag.passingWith() * group.size() <= (long) tag.runs() * tag.passing())
        .sorted(Comparator.comparingInt(BatchDigest.CommonTag::passingWith))
        .limit(MOST_LISTED)
        .toList();
  }

  /** The commonest tags. One that differs from run to run, as a seed does, is left out. */
  static List<BatchDigest.TagCount> commonest(Map<String, Integer> counts, int runs) {
    return counts.entrySet().stream()
        .filter(tag -> tag.getValue() >= Math.min(runs, Math.max(FEWEST_RUNS, runs / 10)))
        .sorted(
            Map.Entry.<String, Integer>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(2 * MOST_LISTED)
        .map(tag -> new BatchDigest.TagCount(tag.getKey(), tag.getValue()))
        .toList();
  }

  /** The sorts of event that lie on the way to the failure in most of the group's runs. */
  static List<String> events(List<List<String>> leadUps) {
    return common(leadUps.stream(), leadUps.size()).keySet().stream().limit(MOST_LISTED).toList();
  }

  private static Map<String, Integer> common(Stream<List<String>> lists, int runs) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    lists.forEach(list -> list.forEach(item -> counts.merge(item, 1, Integer::sum)));
    counts.values().removeIf(count -> count < Math.max(FEWEST_RUNS, COMMON_SHARE * runs));
    return counts;
  }
}
