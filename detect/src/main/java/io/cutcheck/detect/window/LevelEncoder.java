package io.cutcheck.detect.window;

import static io.cutcheck.detect.window.Circuit.FALSE;
import static io.cutcheck.detect.window.Circuit.TRUE;
import static java.lang.Math.multiplyExact;
import static java.lang.Math.subtractExact;

import io.cutcheck.detect.window.CutFunction.Kind;
import io.cutcheck.maxsat.Instance.Weighted;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Gives a literal for "this function is at least so much", and writes functions as sums of such
 * literals (the order encoding; Tamura et al. 2009). Clauses are preferred to weights.
 */
final class LevelEncoder {
  private static final int FEW_TOTALS = 8;
  private static final int FEW_STEP_VALUES = 24;
  private static final int FEW_LEVELS = 200;
  private static final long[] TOO_MANY = {};

  private record Level(CutFunction function, long least) {}

  private final Circuit circuit;
  private final EventLiterals events;
  private final Map<Level, Integer> literals = new HashMap<>();
  private final Map<CutFunction, long[]> knownValues = new IdentityHashMap<>();

  LevelEncoder(Circuit circuit, EventLiterals events) {
    this.circuit = circuit;
    this.events = events;
  }

  int atLeast(CutFunction function, long level) {
    if (function.least >= level || function.greatest < level) {
      return function.least >= level ? TRUE : FALSE;
    }
    if (function.encodedIn != this) {
      circuit.grow(1);
      function.literal = encode(function, level);
      function.level = level;
      function.encodedIn = this;
    }
    if (function.level == level) {
      return function.literal;
    }
    Integer literal = literals.get(new Level(function, level));
    if (literal == null) {
      circuit.grow(1);
      literal = encode(function, level);
      literals.put(new Level(function, level), literal);
    }
    return literal;
  }

  private int encode(CutFunction function, long level) {
    CutFunction[] operands = function.operands;
    return switch (function.kind) {
      case CONSTANT -> throw new IllegalStateException("its bounds settle a constant");
      case STEPS -> ofSteps(function, level);
      case FLIGHT -> ofFlight(function.first, function.last);
      case NOT_NEGATIVE -> atLeast(operands[0], 0);
      case QUOTIENT -> atLeast(operands[0], multiplyExact(level, function.constant));
      case MIN -> circuit.and(eachAtLeast(operands, level));
      case MAX -> circuit.or(eachAtLeast(operands, level));
      case CHOICE ->
          ofChoice(
              atLeast(operands[0], 1), atLeast(operands[1], level), atLeast(operands[2], level));
      case SUM, PRODUCT -> ofArithmetic(function, level);
    };
  }

  private int[] eachAtLeast(CutFunction[] functions, long level) {
    int[] each = new int[functions.length];
    for (int at = 0; at < each.length; at++) {
      each[at] = atLeast(functions[at], level);
    }
    return each;
  }

  private int ofSteps(CutFunction function, long level) {
    var steps = function.steps;
    IntList chain = new IntArrayList(2);
    circuit.grow((function.last - function.first) / 8);
    for (int step = function.first + 1; step <= function.last; step++) {
      if (steps.value(step) >= level != steps.value(step - 1) >= level) {
        chain.add(events.reaching(steps.process(), steps.start(step)));
      }
    }
    return circuit.toggledBy(chain) ^ (steps.value(function.first) >= level ? 1 : 0);
  }

  private int ofFlight(int send, int receive) {
    return circuit.and(
        send == CutFunction.SETTLED ? TRUE : events.of(send),
        receive == CutFunction.SETTLED ? TRUE : events.of(receive) ^ 1);
  }

  private int ofChoice(int condition, int then, int otherwise) {
    if (then == otherwise) {
      return then;
    }
    return otherwise == TRUE
        ? circuit.or(condition ^ 1, then)
        : circuit.or(circuit.and(condition, then), circuit.and(condition ^ 1, otherwise));
  }

  private int ofArithmetic(CutFunction function, long level) {
    CutFunction[] operands = function.operands;
    if (function.kind == Kind.SUM && operands.length == 1) {
      return ofAddend(function, 0, subtractExact(level, function.constant));
    } else if (function.kind == Kind.SUM
        && operands.length == 2
        && valuesOf(operands[0]) != TOO_MANY
        && valuesOf(operands[1]) != TOO_MANY) {
      int one = valuesOf(operands[0]).length <= valuesOf(operands[1]).length ? 0 : 1;
      long needed = subtractExact(level, function.constant);
      return circuit.and(
          Arrays.stream(valuesOf(operands[one]))
              .map(value -> value * function.factors[one])
              .mapToInt(
                  part ->
                      circuit.or(
                          ofAddend(function, one, Math.incrementExact(part)),
                          ofAddend(function, 1 - one, subtractExact(needed, part))))
              .toArray());
    }
    var sum = new LiteralSum();
    add(function, 1, TRUE, sum);
    return circuit.atLeast(sum, level);
  }

  /** Whether one operand of a sum, times its factor, is at least so much. */
  private int ofAddend(CutFunction sum, int at, long level) {
    long factor = sum.factors[at];
    return factor > 0
        ? atLeast(sum.operands[at], Math.ceilDiv(level, factor))
        : atLeast(sum.operands[at], Math.incrementExact(Math.floorDivExact(level, factor))) ^ 1;
  }

  /** Ascending, and among them all that the function can have; or {@link #TOO_MANY}. */
  private long[] valuesOf(CutFunction function) {
    if (function.spread() <= 1) {
      return function.isConstant()
          ? new long[] {function.least}
          : new long[] {function.least, function.greatest};
    }
    long[] values = knownValues.get(function);
    if (values == null) {
      long[] found = candidatesOf(function).toArray();
      circuit.grow(found.length);
      values = found.length == 0 ? TOO_MANY : Arrays.stream(found).sorted().distinct().toArray();
      knownValues.put(function, values);
    }
    return values;
  }

  private LongStream candidatesOf(CutFunction function) {
    CutFunction[] operands = function.operands;
    return switch (function.kind) {
      case STEPS ->
          IntStream.rangeClosed(function.first, function.last).mapToLong(function.steps::value);
      case MIN, MAX, CHOICE -> {
        List<long[]> each =
            Arrays.stream(operands)
                .skip(function.kind == Kind.CHOICE ? 1 : 0)
                .map(this::valuesOf)
                .toList();
        yield each.contains(TOO_MANY)
            ? LongStream.empty()
            : each.stream()
                .flatMapToLong(Arrays::stream)
                .filter(it -> it >= function.least && it <= function.greatest);
      }
      default -> {
        if (function.kind == Kind.SUM && operands.length == 1) {
          yield Arrays.stream(valuesOf(operands[0]))
              .map(it -> function.constant + function.factors[0] * it);
        }
        yield function.spread() > FEW_TOTALS
            ? LongStream.empty()
            : LongStream.rangeClosed(function.least, function.greatest);
      }
    };
  }

  /** Adds the function times the factor to the sum, where the guard is true. */
  void add(CutFunction function, long factor, int guard, LiteralSum sum) {
    circuit.grow(1);
    CutFunction[] operands = function.operands;
    if (function.kind == Kind.SUM) {
      sum.add(guard, multiplyExact(factor, function.constant));
      for (int at = 0; at < operands.length; at++) {
        add(operands[at], multiplyExact(factor, function.factors[at]), guard, sum);
      }
    } else if (function.kind == Kind.PRODUCT) {
      int narrower = operands[0].spread() <= operands[1].spread() ? 0 : 1;
      var narrow = new LiteralSum();
      add(operands[narrower], factor, guard, narrow);
      add(operands[1 - narrower], narrow.least(), TRUE, sum);
      Weighted parts = narrow.positive();
      for (int at = 0; at < parts.literals().length; at++) {
        add(operands[1 - narrower], parts.weights()[at], parts.literals()[at], sum);
      }
    } else if (function.kind == Kind.STEPS && valuesOf(function).length > FEW_STEP_VALUES) {
      addChanges(function, factor, guard, sum);
    } else if (valuesOf(function) != TOO_MANY) {
      addLevels(function, valuesOf(function), factor, guard, sum);
    } else if (function.kind == Kind.CHOICE) {
      add(operands[1], factor, circuit.and(guard, atLeast(operands[0], 1)), sum);
      add(operands[2], factor, circuit.and(guard, atLeast(operands[0], 1) ^ 1), sum);
    } else if (function.kind != Kind.QUOTIENT && function.spread() > FEW_LEVELS) {
      add(asChoice(function), factor, guard, sum);
    } else {
      circuit.grow(function.spread());
      addLevels(
          function,
          LongStream.rangeClosed(function.least, function.greatest).toArray(),
          factor,
          guard,
          sum);
    }
  }

  private void addChanges(CutFunction function, long factor, int guard, LiteralSum sum) {
    var steps = function.steps;
    sum.add(guard, multiplyExact(factor, steps.value(function.first)));
    for (int step = function.first + 1; step <= function.last; step++) {
      sum.add(
          circuit.and(guard, events.reaching(steps.process(), steps.start(step))),
          multiplyExact(factor, subtractExact(steps.value(step), steps.value(step - 1))));
    }
  }

  private void addLevels(
      CutFunction function, long[] values, long factor, int guard, LiteralSum sum) {
    sum.add(guard, multiplyExact(factor, values[0]));
    for (int at = 1; at < values.length; at++) {
      sum.add(
          circuit.and(guard, atLeast(function, values[at])),
          multiplyExact(factor, subtractExact(values[at], values[at - 1])));
    }
  }

  /** An extreme as a choice between those of the two halves of its operands. */
  private static CutFunction asChoice(CutFunction extreme) {
    boolean max = extreme.kind == Kind.MAX;
    CutFunction[] all = extreme.operands;
    CutFunction one = CutFunction.extreme(max, Arrays.copyOf(all, all.length / 2));
    CutFunction other =
        CutFunction.extreme(max, Arrays.copyOfRange(all, all.length / 2, all.length));
    return CutFunction.choice(max ? one.exceeds(other, 0) : other.exceeds(one, 0), one, other);
  }
}
