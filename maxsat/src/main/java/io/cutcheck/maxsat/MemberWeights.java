package io.cutcheck.maxsat;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The literals whose falsehood costs, with what it costs, oldest first. */
final class MemberWeights {
  private final Map<Integer, Long> weights = new LinkedHashMap<>();

  void add(int literal, long weight) {
    weights.merge(literal, weight, Long::sum);
  }

  boolean has(int literal) {
    return weights.containsKey(literal);
  }

  int size() {
    return weights.size();
  }

  int[] weighingAtLeast(long least) {
    return weights.entrySet().stream()
        .filter(it -> it.getValue() >= least)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  /** Takes the weight of the lightest from each of these, and returns it. */
  long takeLeast(int... literals) {
    long least = Arrays.stream(literals).mapToLong(weights::get).min().orElseThrow();
    for (int literal : literals) {
      take(literal, least);
    }
    return least;
  }

  void take(int literal, long amount) {
    weights.compute(literal, (_, weight) -> weight == amount ? null : weight - amount);
  }
}
