package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Normaliser;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.interval.Intervals;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Weakens the inequalities that count conditions on several processes each, such as "two leaders
 * with this term". Each is replaced by one of its conjuncts, about one process or about messages.
 */
final class CountWeakener {

  private static final double GREATEST_MAGNITUDE = 0x1p58;

  private final PlanningContext context;
  private final TermFactory terms;
  private final Map<Formula, Formula> done = new IdentityHashMap<>();

  CountWeakener(PlanningContext context) {
    this.context = context;
    this.terms = context.terms();
  }

  /** The very same normalised formula, if there is nothing in it to weaken. */
  Formula of(Formula formula) {
    if (Normaliser.isPlain(formula)) {
      return formula;
    }
    Formula result = done.get(formula);
    if (result == null) {
      result =
          switch (formula) {
            case Formula.Compare comparison -> comparison(comparison);
            case Formula.All(List<Formula> parts) -> joined(true, parts, formula);
            case Formula.Any(List<Formula> parts) -> joined(false, parts, formula);
            case Formula.Truth _, Formula.Local _ -> formula;
          };
      done.put(formula, result);
    }
    return result;
  }

  private Formula joined(boolean all, List<Formula> parts, Formula whole) {
    List<Formula> weakened = new ArrayList<>(parts.size());
    context.meter().charge(parts.size());
    boolean changed = false;
    for (Formula part : parts) {
      weakened.add(of(part));
      changed |= weakened.getLast() != part;
    }
    return changed ? context.formulas().join(all, weakened) : whole;
  }

  private Formula comparison(Formula.Compare comparison) {
    if (!(comparison.left() instanceof Term.Sum sum
            && comparison.right() instanceof Term.Constant(long bound))
        || sum.addends().stream().allMatch(Linearizer::isLinear)
        || !terms.areModest(sum, comparison.right())) {
      return comparison;
    }
    int sign = comparison.relation() == Relation.AT_MOST ? -1 : 1;
    Formula weaker = localParts(sign, sum, bound);
    return weaker == null ? comparison : weaker;
  }

  private Formula localParts(int sign, Term.Sum sum, long bound) {
    List<Addend> addends = new ArrayList<>();
    for (Addend addend : sum.addends()) {
      if (Linearizer.isLinear(addend)) {
        addends.add(addend);
      } else if (addend.term()
              instanceof Term.Choice(Formula condition, Term.Constant then, Term.Constant otherwise)
          && sign * addend.factor() * (then.value() - otherwise.value()) > 0
          && atLeastOneIf(condition) instanceof Term count) {
        addends.add(new Addend(addend.factor() * (then.value() - otherwise.value()), count));
        addends.add(new Addend(addend.factor(), otherwise));
      } else {
        return null;
      }
    }
    double magnitude =
        addends.stream()
            .mapToDouble(a -> Math.abs((double) a.factor()) * terms.rangeOf(a.term()).magnitude())
            .sum();
    return magnitude < GREATEST_MAGNITUDE
            && Math.abs(bound) + Math.abs(sum.constant()) < GREATEST_MAGNITUDE
        ? context.normaliser().reaches(sign, terms.sum(sum.constant(), addends), bound)
        : null;
  }

  /** A linear term that is never negative, and at least 1 where the condition holds; or null. */
  private static Term atLeastOneIf(Formula condition) {
    for (Formula part : FormulaFactory.conjuncts(condition)) {
      if (Intervals.canHold(part)) {
        return part instanceof Formula.Local local ? local.holds() : InFlightSum.someIn(part);
      }
    }
    return null;
  }
}
