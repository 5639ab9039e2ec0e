package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Instance;
import java.util.Map;
import java.util.TreeMap;

/**
 * A sum under construction: a constant, and a positive weight for one literal of some variables.
 */
final class WeightedLiterals {
  private final Map<Integer, Long> weights = new TreeMap<>();
  private long constant;

  void add(int literal, long weight) {
    if (literal == Gates.TRUE) {
      constant = Math.addExact(constant, weight);
    } else if (weight < 0) {
      add(Gates.TRUE, weight);
      add(literal ^ 1, Math.negateExact(weight));
    } else if (literal != Gates.FALSE) {
      long opposed = weights.getOrDefault(literal ^ 1, 0L);
      long either = Math.min(opposed, weight);
      add(Gates.TRUE, either);
      put(literal ^ 1, opposed - either);
      put(literal, Math.addExact(weights.getOrDefault(literal, 0L), weight - either));
    }
  }

  private void put(int literal, long weight) {
    weights.compute(literal, (_, _) -> weight == 0 ? null : weight);
  }

  long constant() {
    return constant;
  }

  Instance.Weighted literals() {
    return new Instance.Weighted(
        weights.keySet().stream().mapToInt(it -> it).toArray(),
        weights.values().stream().mapToLong(it -> it).toArray());
  }
}
