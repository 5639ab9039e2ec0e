package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the terms for one query's messages in flight. */
final class InFlightSums {
  record WeightedGroup(Grouping grouping, int group, long weight) {}

  private static final int MESSAGES_PER_SHARED_GROUP = 32;

  /** An inner aggregate often comes to the same messages for many of the outer one's members. */
  private final Map<List<WeightedGroup>, Term> known = new HashMap<>();

  private final MemoryLimit memory;

  InFlightSums(MemoryLimit memory) {
    this.memory = memory;
  }

  /** There is at least one group, and no weight is 0. */
  Term of(List<WeightedGroup> groups) {
    int size = groups.stream().mapToInt(it -> it.grouping.size(it.group)).sum();
    return size / groups.size() < MESSAGES_PER_SHARED_GROUP
        ? build(groups, size)
        : known.computeIfAbsent(groups, _ -> build(groups, size));
  }

  private Term build(List<WeightedGroup> groups, int size) {
    memory.keep(12 + size * 3L / 2);
    int[] messages = new int[size];
    long[] weights = new long[size];
    int at = 0;
    for (WeightedGroup each : groups) {
      for (int index = 0; index < each.grouping.size(each.group); index++) {
        messages[at] = each.grouping.member(each.group, index);
        weights[at++] = each.weight;
      }
    }
    return new InFlightSum(messages, weights);
  }
}
