package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Term;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the terms for one query's messages in flight. */
final class InFlightSums {
  record WeightedGroup(MessageMembers members, int group, long weight) {}

  private static final int MESSAGES_PER_SHARED_GROUP = 32;
  private static final int WORTH_A_SCAN = 8;

  /** An inner aggregate often comes to the same messages for many of the outer one's members. */
  private final Map<List<WeightedGroup>, Term> known = new HashMap<>();

  private final MemoryLimit memory;

  InFlightSums(MemoryLimit memory) {
    this.memory = memory;
  }

  /** There is at least one group, all are of one aggregate, and no weight is 0. */
  Term of(List<WeightedGroup> groups) {
    Grouping grouping = groups.getFirst().members.groups();
    int size = groups.stream().mapToInt(it -> grouping.size(it.group)).sum();
    return size / groups.size() < MESSAGES_PER_SHARED_GROUP
        ? build(grouping, groups, size)
        : known.computeIfAbsent(groups, _ -> build(grouping, groups, size));
  }

  private Term build(Grouping grouping, List<WeightedGroup> groups, int size) {
    memory.keep(12 + size * 3L / 2);
    int[] messages = new int[size];
    long[] weights = new long[size];
    if (size > grouping.size() / WORTH_A_SCAN) {
      // In ascending order, the messages' events are later read from neighbouring memory.
      long[] weightOfGroup = new long[grouping.groups()];
      groups.forEach(each -> weightOfGroup[each.group] = each.weight);
      grouping.collect(weightOfGroup, messages, weights);
    } else {
      int at = 0;
      for (WeightedGroup each : groups) {
        int[] members = grouping.members(each.group);
        System.arraycopy(members, 0, messages, at, members.length);
        Arrays.fill(weights, at, at + members.length, each.weight);
        at += members.length;
      }
    }
    return new InFlightSum(messages, weights);
  }
}
