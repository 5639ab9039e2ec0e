package io.cutcheck.detect.formula;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Replaces the comparisons in formulas, except those of one process's value with another's. Shared
 * parts are visited once, and parts in which nothing changes keep their identity.
 */
public final class ComparisonRewriter {
  private static final int PLAIN_DEPTH = 3;
  private static final int MOST_PLAIN_PARTS = 8;
  private static final long WORK_PER_PART = 50;

  private final FormulaFactory formulas;
  private final Function<Formula.Compare, Formula> replacement;
  private final Map<Formula, Formula> done = new IdentityHashMap<>();

  public ComparisonRewriter(
      FormulaFactory formulas, Function<Formula.Compare, Formula> replacement) {
    this.formulas = formulas;
    this.replacement = replacement;
  }

  public Formula in(Formula formula) {
    if (isPlain(formula)) {
      return formula;
    }
    Formula result = done.get(formula);
    if (result == null) {
      result =
          switch (formula) {
            case Formula.Compare compare -> replacement.apply(compare);
            case Formula.All(List<Formula> parts) -> joined(true, parts, formula);
            case Formula.Any(List<Formula> parts) -> joined(false, parts, formula);
            case Formula.Truth _, Formula.Local _ -> formula;
          };
      done.put(formula, result);
    }
    return result;
  }

  /**
   * Whether the formula is small and has nothing to rewrite, as most bodies of aggregates over
   * pairs are. Larger ones may be shared, and must be visited only once.
   */
  public static boolean isPlain(Formula formula) {
    return isPlain(formula, PLAIN_DEPTH);
  }

  private static boolean isPlain(Formula formula, int depth) {
    return switch (formula) {
      case Formula.Truth _, Formula.Local _ -> true;
      case Formula.Compare(_, Term left, Term right) ->
          left instanceof StepFunction && right instanceof StepFunction;
      case Formula.All(List<Formula> parts) -> depth > 0 && arePlain(parts, depth - 1);
      case Formula.Any(List<Formula> parts) -> depth > 0 && arePlain(parts, depth - 1);
    };
  }

  private static boolean arePlain(List<Formula> parts, int depth) {
    for (Formula part : parts) {
      if (parts.size() > MOST_PLAIN_PARTS || !isPlain(part, depth)) {
        return false;
      }
    }
    return true;
  }

  private Formula joined(boolean all, List<Formula> parts, Formula whole) {
    formulas.meter().charge(WORK_PER_PART * parts.size());
    List<Formula> rewritten = new ArrayList<>(parts.size());
    boolean changed = false;
    for (Formula part : parts) {
      rewritten.add(in(part));
      changed |= rewritten.getLast() != part;
    }
    return changed ? formulas.join(all, rewritten) : whole;
  }
}
