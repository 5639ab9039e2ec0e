package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Instance.Weighted;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Constraints that make each new literal equal to a function of earlier ones (Tseitin 1968). */
final class Gates {
  static final int TRUE = 0;
  static final int FALSE = 1;

  private static final int STEPS_PER_INPUT = 20;

  /** A smaller window may fit. */
  static final class Overfull extends CheckerLimitReached {
    Overfull() {
      super("a window is too large to encode");
    }
  }

  private final Meter meter;
  private final List<int[]> clauses = new ArrayList<>(List.of(new int[] {TRUE}));
  private final List<Instance.AtLeast> rows = new ArrayList<>();
  private final Map<IntList, Integer> conjunctions = new HashMap<>();
  private final Map<IntList, Integer> parities = new HashMap<>();
  private int variables = 1;
  private long size;

  Gates(Meter meter) {
    this.meter = meter;
  }

  /** Counts so many inputs against the limits of time and memory. */
  void reserve(long inputs) {
    if (inputs > CheckerLimits.WINDOW_INPUTS - size) {
      throw new Overfull();
    }
    size += inputs;
    meter.charge(STEPS_PER_INPUT * inputs);
  }

  int fresh() {
    return 2 * variables++;
  }

  void clause(int... literals) {
    reserve(literals.length);
    clauses.add(literals);
  }

  Instance instance(Weighted objective) {
    return new Instance(variables, clauses, rows, objective);
  }

  int and(int... given) {
    reserve(1);
    int[] sorted = given.clone();
    Arrays.sort(sorted);
    IntList inputs = new IntArrayList(sorted.length);
    for (int at = 0; at < sorted.length; at++) {
      if (sorted[at] == FALSE) {
        return FALSE;
      } else if (sorted[at] != TRUE && (at == 0 || sorted[at] != sorted[at - 1])) {
        inputs.add(sorted[at]);
      }
    }
    if (inputs.size() < 2) {
      return inputs.isEmpty() ? TRUE : inputs.getInt(0);
    }
    return conjunctions.computeIfAbsent(inputs, this::conjunction);
  }

  private int conjunction(IntList inputs) {
    int output = fresh();
    IntList back = IntArrayList.of(output);
    for (int at = 0; at < inputs.size(); at++) {
      clause(output ^ 1, inputs.getInt(at));
      back.add(inputs.getInt(at) ^ 1);
    }
    clause(back.toIntArray());
    return output;
  }

  int or(int... given) {
    return and(negated(given)) ^ 1;
  }

  /** Whether an odd number of them are true, given that each implies the one before. */
  int parity(IntList chain) {
    return chain.size() == 1 ? chain.getInt(0) : parities.computeIfAbsent(chain, this::newParity);
  }

  private int newParity(IntList chain) {
    int even = fresh() ^ 1;
    for (int count = 0; count <= chain.size(); count++) {
      int last = count == 0 ? TRUE : chain.getInt(count - 1);
      int next = count == chain.size() ? FALSE : chain.getInt(count);
      clause(last ^ 1, next, even ^ count % 2);
    }
    return even ^ 1;
  }

  int atLeast(WeightedLiterals sum, long level) {
    Weighted inputs = sum.literals();
    long needed = Math.subtractExact(level, sum.constant());
    long spare = Math.subtractExact(inputs.total(), needed);
    if (needed <= 0 || spare < 0) {
      return needed <= 0 ? TRUE : FALSE;
    } else if (Arrays.stream(inputs.weights()).allMatch(it -> it >= needed)) {
      return or(inputs.literals());
    } else if (Arrays.stream(inputs.weights()).allMatch(it -> it > spare)) {
      return and(inputs.literals());
    }
    int output = fresh();
    row(inputs.literals(), inputs.weights(), needed, output ^ 1);
    row(negated(inputs.literals()), inputs.weights(), spare + 1, output);
    return output;
  }

  private void row(int[] literals, long[] weights, long bound, int unless) {
    reserve(literals.length);
    int[] all = Arrays.copyOf(literals, literals.length + 1);
    long[] allWeights = Arrays.copyOf(weights, all.length);
    all[literals.length] = unless;
    allWeights[literals.length] = bound;
    rows.add(new Instance.AtLeast(new Weighted(all, allWeights), bound));
  }

  private static int[] negated(int[] literals) {
    int[] result = new int[literals.length];
    Arrays.setAll(result, at -> literals[at] ^ 1);
    return result;
  }
}
