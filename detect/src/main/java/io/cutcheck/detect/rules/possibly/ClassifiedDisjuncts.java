package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.pair.Intervals;
import io.cutcheck.detect.pair.PairCondition;
import io.cutcheck.detect.plan.PlanningContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The disjuncts of a formula, sorted by what can decide them together. A small conjunction is
 * multiplied out where that leaves pairs, so that nested aggregates come to the same as {@code
 * pairs}.
 */
final class ClassifiedDisjuncts {
  private static final int MOST_PARTS = 4;
  private static final int WORK_PER_CASE = 200;

  final List<Formula> single = new ArrayList<>();
  final List<PairCondition> twoSided = new ArrayList<>();
  final List<Formula> twoSidedFormulas = new ArrayList<>();
  final List<Formula> others = new ArrayList<>();
  private final PlanningContext context;

  ClassifiedDisjuncts(Formula formula, PlanningContext context) {
    this.context = context;
    add(formula);
  }

  private void add(Formula formula) {
    context.meter().charge(WORK_PER_CASE);
    if (formula instanceof Formula.Any(List<Formula> parts)) {
      parts.forEach(this::add);
    } else if (Intervals.canHold(formula)) {
      single.add(formula);
    } else if (isWorthMultiplying(formula)) {
      List<Formula> parts = FormulaFactory.conjuncts(formula);
      split(parts, smallestDisjunction(parts), context.formulas()).forEach(this::add);
    } else if (!Formula.FALSE.equals(formula)) {
      Optional<PairCondition> pair =
          PairCondition.of(formula, context.formulas(), context.linearizer());
      pair.ifPresent(twoSided::add);
      (pair.isPresent() ? twoSidedFormulas : others).add(formula);
    }
  }

  /** Two intervals that each of the other cases needs at once; null if one has no such two. */
  List<PairCondition> guardsOfOthers() {
    List<PairCondition> guards = new ArrayList<>();
    for (Formula conjunction : others) {
      List<Formula> two =
          FormulaFactory.conjuncts(conjunction).stream()
              .filter(Intervals::canHold)
              .limit(2)
              .toList();
      if (two.size() < 2) {
        return null;
      }
      guards.add(new PairCondition.Plain(two.getFirst(), two.getLast()));
    }
    return guards;
  }

  /** The conjunctions that come from choosing one disjunct of the part at this place. */
  static List<Formula> split(List<Formula> parts, int place, FormulaFactory formulas) {
    List<Formula> chosen = new ArrayList<>(parts);
    List<Formula> cases = new ArrayList<>();
    for (Formula disjunct : FormulaFactory.disjuncts(parts.get(place))) {
      chosen.set(place, disjunct);
      cases.add(formulas.all(chosen));
    }
    return cases;
  }

  /** The place of the disjunction with the fewest parts, or -1 if there is none. */
  static int smallestDisjunction(List<Formula> parts) {
    int smallest = -1;
    for (int place = 0; place < parts.size(); place++) {
      if (parts.get(place) instanceof Formula.Any(List<Formula> choices)
          && (smallest < 0
              || choices.size() < FormulaFactory.disjuncts(parts.get(smallest)).size())) {
        smallest = place;
      }
    }
    return smallest;
  }

  /** How many conjunctions the parts give when multiplied out once. */
  static double products(List<Formula> parts) {
    double products = 1;
    for (Formula part : parts) {
      products *= FormulaFactory.disjuncts(part).size();
    }
    return products;
  }

  /** Judges by the product of the first disjuncts: an aggregate's are all of one shape. */
  private boolean isWorthMultiplying(Formula formula) {
    if (!(formula instanceof Formula.All(List<Formula> parts))
        || parts.size() > MOST_PARTS
        || smallestDisjunction(parts) < 0
        || products(parts) > EngineLimits.MULTIPLIED_PAIRS
        || twoSided.size() + others.size() > 2 * EngineLimits.MULTIPLIED_PAIRS) {
      return false;
    }
    return isTwoSided(
            parts.stream().map(part -> FormulaFactory.disjuncts(part).getFirst()).toList())
        && parts.stream().filter(Formula.Any.class::isInstance).count() <= 2;
  }

  private boolean isTwoSided(List<Formula> parts) {
    Formula product = context.formulas().all(parts);
    return Intervals.canHold(product)
        || product instanceof Formula.Truth
        || PairCondition.of(product, context.formulas(), context.linearizer()).isPresent();
  }
}
