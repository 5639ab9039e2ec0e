package io.cutcheck.detect.window;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Instance.Weighted;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gates over literals, of which equal ones are shared. A gate becomes constraints only in the
 * directions in which it is used (Plaisted and Greenbaum 1986).
 */
final class Circuit {
  static final int TRUE = 0;
  static final int FALSE = 1;

  private static final int STEPS_PER_INPUT = 20;

  /** The window can't be given to the solver. */
  static final class TooLarge extends RuntimeException {
    TooLarge() {
      super(null, null, false, false);
    }
  }

  sealed interface Gate {}

  record And(IntList inputs) implements Gate {}

  /** False at first, and turned over by each event of a chain. */
  record Toggle(IntList chain) implements Gate {}

  private record Linear(Weighted sum, long bound) implements Gate {}

  private record Output(int literal, Gate gate) {}

  private final Meter meter;
  private final List<Output> outputs = new ArrayList<>();
  private final Map<Gate, Integer> known = new HashMap<>();
  private final Int2ObjectMap<Gate> gateOf = new Int2ObjectOpenHashMap<>();
  private final List<int[]> clauses = new ArrayList<>(List.of(new int[] {TRUE}));
  private final List<Instance.AtLeast> rows = new ArrayList<>();

  /** The literals that must imply their definitions. */
  private final BitSet used = new BitSet();

  private int variables = 1;
  private long size;

  Circuit(Meter meter) {
    this.meter = meter;
  }

  /** Counts so many inputs against the limits of time and memory. */
  void grow(long inputs) {
    size += Math.min(inputs, Integer.MAX_VALUE);
    if (size > EngineLimits.WINDOW_INPUTS) {
      throw new TooLarge();
    }
    meter.charge(STEPS_PER_INPUT * inputs);
  }

  int newLiteral() {
    grow(2);
    return 2 * variables++;
  }

  /** Adds a clause. */
  void require(int... some) {
    grow(1);
    addClause(some);
  }

  int and(int... all) {
    grow(all.length);
    if (all.length == 2 && all[0] == TRUE) {
      return all[1];
    }
    int[] sorted = all.clone();
    Arrays.sort(sorted);
    IntArrayList inputs = new IntArrayList(sorted.length);
    int previous = TRUE;
    for (int literal : sorted) {
      if (literal == (previous ^ 1)) {
        return FALSE;
      } else if (literal != previous) {
        inputs.add(literal);
      }
      previous = literal;
    }
    return inputs.size() <= 1 ? previous : outputOf(new And(inputs));
  }

  int or(int... some) {
    return and(signed(some, 1)) ^ 1;
  }

  /** Whether an odd number of the events are done. Each implies the one before it. */
  int toggledBy(IntList chain) {
    grow(chain.size());
    return chain.size() == 1 ? chain.getInt(0) : outputOf(new Toggle(chain));
  }

  int atLeast(LiteralSum whole, long level) {
    Weighted sum = whole.positive();
    long bound = Math.subtractExact(level, whole.least());
    if (bound <= 0 || bound > sum.total()) {
      return bound <= 0 ? TRUE : FALSE;
    }
    long lightest = Arrays.stream(sum.weights()).min().orElseThrow();
    if (lightest >= bound) {
      return or(sum.literals());
    }
    return lightest > sum.total() - bound ? and(sum.literals()) : outputOf(new Linear(sum, bound));
  }

  /** Null for an event's literal. */
  Gate gateOf(int literal) {
    return gateOf.get(literal >> 1);
  }

  private int outputOf(Gate gate) {
    return known.computeIfAbsent(
        gate,
        _ -> {
          gateOf.put(variables, gate);
          outputs.add(new Output(newLiteral(), gate));
          return outputs.getLast().literal;
        });
  }

  /** Call it once, at the end. */
  Instance maximising(Weighted objective) {
    Arrays.stream(objective.literals()).forEach(used::set);
    for (Output output : outputs.reversed()) {
      int sides = (used.get(output.literal) ? 1 : 0) | (used.get(output.literal ^ 1) ? 2 : 0);
      for (int sign = 0; sign < 2; sign++) {
        if ((sides >> sign & 1) == 1) {
          define(output.literal ^ sign ^ 1, output.gate, sign);
        }
      }
    }
    return new Instance(variables, clauses, rows, objective);
  }

  /** Unless {@code off} is true, the gate is true, or with the sign 1 false. */
  private void define(int off, Gate gate, int sign) {
    switch (gate) {
      case And(IntList inputs) when sign == 0 -> inputs.forEach((int it) -> addClause(off, it));
      case And(IntList inputs) -> addClause(with(signed(inputs.toIntArray(), 1), off));
      case Toggle(IntList chain) -> {
        for (int done = sign; done <= chain.size(); done += 2) {
          if (done == 0 || done == chain.size()) {
            addClause(off, done == 0 ? chain.getInt(0) : chain.getInt(done - 1) ^ 1);
          } else {
            addClause(off, chain.getInt(done - 1) ^ 1, chain.getInt(done));
          }
        }
      }
      case Linear(Weighted sum, long bound) -> {
        long needed = sign == 0 ? bound : sum.total() - bound + 1;
        int[] literals = with(signed(sum.literals(), sign), off);
        long[] weights = new long[literals.length];
        Arrays.setAll(
            weights, at -> literals[at] == off ? needed : Math.min(needed, sum.weights()[at]));
        Arrays.stream(literals).forEach(used::set);
        rows.add(new Instance.AtLeast(new Weighted(literals, weights), needed));
      }
    }
  }

  private void addClause(int... clause) {
    for (int literal : clause) {
      used.set(literal);
    }
    clauses.add(clause);
  }

  private static int[] signed(int[] literals, int sign) {
    int[] result = new int[literals.length];
    Arrays.setAll(result, at -> literals[at] ^ sign);
    return result;
  }

  private static int[] with(int[] literals, int last) {
    int[] longer = Arrays.copyOf(literals, literals.length + 1);
    longer[literals.length] = last;
    return longer;
  }
}
