package io.cutcheck.detect.window;

import io.cutcheck.maxsat.Instance;
import java.util.LinkedHashMap;
import java.util.Map;

/** A constant and weighted literals, as they are added up. */
final class LiteralSum {
  private final Map<Integer, Long> byVariable = new LinkedHashMap<>();
  private long constant;

  void add(int literal, long weight) {
    boolean isNegated = (literal & 1) == 1;
    long signed = isNegated ? Math.negateExact(weight) : weight;
    constant = Math.addExact(constant, isNegated ? weight : 0);
    if (literal >> 1 == Circuit.TRUE >> 1) {
      constant = Math.addExact(constant, signed);
    } else {
      byVariable.merge(literal >> 1, signed, Math::addExact);
    }
  }

  /** Its value where all of {@link #positive} are false. */
  long least() {
    return byVariable.values().stream()
        .mapToLong(it -> Math.min(0, it))
        .reduce(constant, Math::addExact);
  }

  /** What it has beyond its least value. */
  Instance.Weighted positive() {
    byVariable.values().removeIf(it -> it == 0);
    var sum =
        new Instance.Weighted(
            byVariable.entrySet().stream()
                .mapToInt(it -> 2 * it.getKey() + (it.getValue() < 0 ? 1 : 0))
                .toArray(),
            byVariable.values().stream().mapToLong(Math::absExact).toArray());
    if (sum.total() > Long.MAX_VALUE / 8) {
      throw new ArithmeticException("too heavy for the solver");
    }
    return sum;
  }
}
