package io.cutcheck.detect.window;

import io.cutcheck.maxsat.Instance;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;

/** A constant and weighted literals, as they are added up. */
final class LiteralSum {
  private final Int2LongMap byVariable = new Int2LongLinkedOpenHashMap(4);
  private long constant;

  void add(int literal, long weight) {
    boolean isNegated = (literal & 1) == 1;
    long signed = isNegated ? Math.negateExact(weight) : weight;
    constant = Math.addExact(constant, isNegated ? weight : 0);
    if (literal >> 1 == Circuit.TRUE >> 1) {
      constant = Math.addExact(constant, signed);
    } else {
      long total = Math.addExact(byVariable.get(literal >> 1), signed);
      if (total == 0) {
        byVariable.remove(literal >> 1);
      } else {
        byVariable.put(literal >> 1, total);
      }
    }
  }

  /** Its value where all of {@link #positive} are false. */
  long least() {
    long least = constant;
    for (long weight : byVariable.values().toLongArray()) {
      least = Math.addExact(least, Math.min(0, weight));
    }
    return least;
  }

  /** What it has beyond its least value. */
  Instance.Weighted positive() {
    int[] literals = byVariable.keySet().toIntArray();
    long[] weights = byVariable.values().toLongArray();
    for (int at = 0; at < literals.length; at++) {
      literals[at] = 2 * literals[at] + (weights[at] < 0 ? 1 : 0);
      weights[at] = Math.absExact(weights[at]);
    }
    var sum = new Instance.Weighted(literals, weights);
    if (sum.total() > Long.MAX_VALUE / 8) {
      throw new ArithmeticException("too heavy for the solver");
    }
    return sum;
  }
}
