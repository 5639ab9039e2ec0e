package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Weighted groups of one run's messages as terms. The groups, and the last large term, are kept
 * from one query to the next: a suite asks several things of the same sum.
 */
final class InFlightSums {
  record WeightedGroup(MessageGroup group, long weight) {
    // Small groups are made afresh, so they are told apart by their messages.
    @Override
    public boolean equals(Object object) {
      return object instanceof WeightedGroup other
          && weight == other.weight
          && Arrays.equals(group.messages(), other.group.messages());
    }

    @Override
    public int hashCode() {
      return (group.messages()[0] * 31 + group.messages().length) * 31 + Long.hashCode(weight);
    }
  }

  private static final int LARGE = 1 << 16;
  private static final int MESSAGES_PER_SHARED_GROUP = 32;

  private final Trace trace;

  /** An inner aggregate often comes to the same messages for many of the outer one's members. */
  private final Map<List<WeightedGroup>, Term> ofThisQuery = new HashMap<>();

  private MessageGroup all;
  private List<WeightedGroup> lastGroups = List.of();
  private InFlightSum last;

  InFlightSums(Trace trace) {
    this.trace = trace;
  }

  MessageGroup all() {
    if (all == null) {
      all = MessageGroup.allOf(trace);
    }
    return all;
  }

  /** Call this after each query. */
  void trim() {
    ofThisQuery.clear();
    if (all != null && all.isOvergrown()) {
      all = null;
      lastGroups = List.of();
      last = null;
    }
  }

  /** The memory is charged the same whether or not the term was kept. */
  Term of(List<WeightedGroup> groups, MemoryLimit memory) {
    List<WeightedGroup> weighty = groups.stream().filter(group -> group.weight != 0).toList();
    int size = weighty.stream().mapToInt(group -> group.group.messages().length).sum();
    if (size == 0) {
      return TermFactory.ZERO;
    }
    return size / weighty.size() < MESSAGES_PER_SHARED_GROUP
        ? make(weighty, size, memory)
        : ofThisQuery.computeIfAbsent(weighty, _ -> make(weighty, size, memory));
  }

  private Term make(List<WeightedGroup> weighty, int size, MemoryLimit memory) {
    memory.keep(12 + size * 3L / 2);
    if (size < LARGE) {
      return build(weighty, size);
    }
    if (!weighty.equals(lastGroups)) {
      last = build(weighty, size);
      lastGroups = weighty;
    }
    return last.alias();
  }

  private static InFlightSum build(List<WeightedGroup> groups, int size) {
    int[] messages = new int[size];
    long[] weights = new long[size];
    int at = 0;
    for (WeightedGroup group : groups) {
      int[] members = group.group.messages();
      System.arraycopy(members, 0, messages, at, members.length);
      Arrays.fill(weights, at, at + members.length, group.weight);
      at += members.length;
    }
    return new InFlightSum(messages, weights);
  }
}
