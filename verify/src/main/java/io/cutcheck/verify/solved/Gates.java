package io.cutcheck.verify.solved;

import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Instance.Weighted;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Constraints that make each new literal equal to a function of earlier ones (Tseitin 1968). Those
 * that nothing relies on are left out in the end, which can only let more solutions in.
 */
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

  /** Clauses and rows, each of which is met if its first literal is true. The oldest first. */
  private final List<Object> definitions = new ArrayList<>();

  private final Map<IntList, Integer> conjunctions = new HashMap<>();
  private final Map<IntList, Integer> parities = new HashMap<>();
  private final Int2ObjectMap<IntList> conjunctsOf = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<IntList> chainOf = new Int2ObjectOpenHashMap<>();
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
    reserve(1);
    clauses.add(literals);
  }

  Instance instance(Weighted objective) {
    boolean[] isRead = new boolean[2 * variables];
    clauses.forEach(it -> read(it, 0, isRead));
    readWeighted(objective, 0, isRead);
    List<Instance.AtLeast> rows = new ArrayList<>();
    for (Object definition : definitions.reversed()) {
      if (definition instanceof int[] clause && isRead[clause[0] ^ 1]) {
        clauses.add(clause);
        read(clause, 1, isRead);
      } else if (definition instanceof Instance.AtLeast row
          && isRead[row.sum().literals()[0] ^ 1]) {
        rows.add(row);
        readWeighted(row.sum(), 1, isRead);
      }
    }
    return new Instance(variables, clauses, rows, objective);
  }

  private static void read(int[] literals, int from, boolean[] isRead) {
    for (int at = from; at < literals.length; at++) {
      isRead[literals[at]] = true;
    }
  }

  /** With uneven weights, a search is far quicker if the events decide each literal both ways. */
  private static void readWeighted(Weighted sum, int from, boolean[] isRead) {
    read(sum.literals(), from, isRead);
    for (int at = from; at < sum.literals().length; at++) {
      isRead[sum.literals()[at] ^ 1] |= sum.weights()[at] > 1;
    }
  }

  private void define(int... literals) {
    reserve(1);
    definitions.add(literals);
  }

  int and(int... given) {
    reserve(1);
    if (given.length == 2 && given[0] == TRUE) {
      return given[1];
    }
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
    conjunctsOf.put(output, inputs);
    IntList back = IntArrayList.of(output);
    for (int at = 0; at < inputs.size(); at++) {
      define(output ^ 1, inputs.getInt(at));
      back.add(inputs.getInt(at) ^ 1);
    }
    define(back.toIntArray());
    return output;
  }

  /** Null unless the literal is the output of an "and". */
  IntList conjunctsOf(int literal) {
    return conjunctsOf.get(literal);
  }

  /** Null unless the literal says that an even number of a chain are true. */
  IntList chainOf(int literal) {
    return chainOf.get(literal);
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
    chainOf.put(even, chain);
    for (int count = 0; count <= chain.size(); count++) {
      int last = count == 0 ? TRUE : chain.getInt(count - 1);
      int next = count == chain.size() ? FALSE : chain.getInt(count);
      int now = even ^ count % 2;
      if (count == 0 || count == chain.size()) {
        define(now, count == 0 ? next : last ^ 1);
      } else {
        define(now, last ^ 1, next);
      }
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
    int[] all = new int[literals.length + 1];
    long[] allWeights = new long[all.length];
    all[0] = unless;
    allWeights[0] = bound;
    System.arraycopy(literals, 0, all, 1, literals.length);
    System.arraycopy(weights, 0, allWeights, 1, literals.length);
    definitions.add(new Instance.AtLeast(new Weighted(all, allWeights), bound));
  }

  private static int[] negated(int[] literals) {
    int[] result = new int[literals.length];
    Arrays.setAll(result, at -> literals[at] ^ 1);
    return result;
  }
}
