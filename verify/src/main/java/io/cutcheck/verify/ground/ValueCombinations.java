package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Refutes a condition on the variables of several processes by trying all combinations of the
 * values that those variables ever have anywhere. With few values that is far less work than all
 * pairs of processes, and it needs no order.
 */
final class ValueCombinations {
  private static final int MOST_COMBINATIONS = 4096;

  private final Grounding grounding;
  private final Expr condition;

  /** Each read of the condition once, by its name and variable, with the values to try. */
  private final Map<List<Object>, long[]> candidates = new LinkedHashMap<>();

  private final Map<List<Object>, Long> chosen = new HashMap<>();

  private ValueCombinations(Grounding grounding, Expr condition) {
    this.grounding = grounding;
    this.condition = condition;
  }

  /** False also if the condition reads anything but variables, or if they have too many values. */
  static boolean refute(LoopPlan.Condition condition, Grounding grounding) {
    Expr expr =
        condition.negated()
            ? new Expr.Not(condition.expr(), condition.expr().span())
            : condition.expr();
    var combinations = new ValueCombinations(grounding, expr);
    return combinations.collect(expr)
        && combinations.allFail(List.copyOf(combinations.candidates.keySet()));
  }

  private boolean collect(Expr expr) {
    return switch (expr) {
      case Expr.VariableOf read -> {
        candidates.computeIfAbsent(List.of(read.state(), read.variable()), _ -> valuesOf(read));
        yield candidates.values().stream().mapToDouble(it -> it.length).reduce(1, (a, b) -> a * b)
            <= MOST_COMBINATIONS;
      }
      case Expr.IntegerLiteral _, Expr.BooleanLiteral _, Expr.StringLiteral _ -> true;
      case Expr.Not _,
          Expr.And _,
          Expr.Or _,
          Expr.Conditional _,
          Expr.Comparison _,
          Expr.InList _,
          Expr.Arithmetic _,
          Expr.Negate _,
          Expr.Abs _,
          Expr.Extreme _ ->
          expr.children().stream().allMatch(this::collect);
      default -> false;
    };
  }

  /** Stops early once there are too many. */
  private long[] valuesOf(Expr.VariableOf read) {
    LongSet values = new LongLinkedOpenHashSet();
    for (int process = 0;
        process < grounding.run.processes() && values.size() <= MOST_COMBINATIONS;
        process++) {
      GroundTerm column = grounding.states.column(read, Bindings.State.current(process));
      values.add(column.min());
      if (column instanceof Local local) {
        grounding.meter.charge(2L * local.pieces());
        Arrays.stream(local.values(), local.first(), local.last() + 1).forEach(values::add);
      }
    }
    return values.toLongArray();
  }

  private boolean allFail(List<List<Object>> reads) {
    if (reads.isEmpty()) {
      try {
        return grounding.ground(withChosenValues(condition), null).max() == 0;
      } catch (ArithmeticException _) {
        return false;
      }
    }
    for (long value : candidates.get(reads.getFirst())) {
      chosen.put(reads.getFirst(), value);
      if (!allFail(reads.subList(1, reads.size()))) {
        return false;
      }
    }
    return true;
  }

  /** A boolean or a string stands as its code, which is all that a term knows of it. */
  private Expr withChosenValues(Expr expr) {
    grounding.terms.made(2);
    return expr instanceof Expr.VariableOf read
        ? new Expr.IntegerLiteral(chosen.get(List.of(read.state(), read.variable())), read.span())
        : expr.mapChildren(this::withChosenValues);
  }
}
