package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Instance;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;

/**
 * A sum under construction: a constant, and a positive weight for one literal of some variables.
 */
final class WeightedLiterals {
  private final Int2LongMap weights = new Int2LongLinkedOpenHashMap(4);
  private long constant;

  void add(int literal, long weight) {
    if (literal == Gates.TRUE) {
      constant = Math.addExact(constant, weight);
    } else if (weight < 0) {
      add(Gates.TRUE, weight);
      add(literal ^ 1, Math.negateExact(weight));
    } else if (literal != Gates.FALSE) {
      long opposed = weights.get(literal ^ 1);
      long either = Math.min(opposed, weight);
      add(Gates.TRUE, either);
      put(literal ^ 1, opposed - either);
      put(literal, Math.addExact(weights.get(literal), weight - either));
    }
  }

  private void put(int literal, long weight) {
    if (weight == 0) {
      weights.remove(literal);
    } else {
      weights.put(literal, weight);
    }
  }

  long constant() {
    return constant;
  }

  Instance.Weighted literals() {
    return new Instance.Weighted(weights.keySet().toIntArray(), weights.values().toLongArray());
  }
}
