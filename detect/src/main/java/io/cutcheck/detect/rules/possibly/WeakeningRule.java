package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.ComparisonRewriter;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Weakens the inequalities that count conditions on several processes each, such as "two leaders
 * with this term". Each condition is replaced by one of its conjuncts, about one process or about
 * messages. If the weaker formula is never true, nor is the original. Its witness is tested on the
 * original.
 */
public final class WeakeningRule implements Rule<PossiblyGoal> {
  private static final double GREATEST_MAGNITUDE = 0x1p58;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    ComparisonRewriter weakening =
        new ComparisonRewriter(context.formulas(), it -> weakened(it, context));
    Formula weaker = goal.isWhole ? weakening.in(goal.formula()) : goal.formula();
    if (weaker == goal.formula()) {
      return Optional.empty();
    }

    return Optional.of(context.solve(goal.about(weaker)))
        .filter(goal::isSettledBy)
        .map(conclusion -> conclusion.under(Derivation.CountWeakening::new));
  }

  private static Formula weakened(Formula.Compare comparison, PlanningContext context) {
    TermFactory terms = context.terms();
    if (!(comparison.left() instanceof Term.Sum sum
            && comparison.right() instanceof Term.Constant(long bound))
        || sum.addends().stream().allMatch(Linearizer::isLinear)
        || !terms.areModest(sum, comparison.right())) {
      return comparison;
    }
    int sign = comparison.relation() == Relation.AT_MOST ? -1 : 1;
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
        return comparison;
      }
    }
    double magnitude =
        addends.stream()
            .mapToDouble(a -> Math.abs((double) a.factor()) * terms.rangeOf(a.term()).magnitude())
            .sum();
    return magnitude < GREATEST_MAGNITUDE
            && Math.abs(bound) + Math.abs(sum.constant()) < GREATEST_MAGNITUDE
        ? context.normaliser().reaches(sign, terms.sum(sum.constant(), addends), bound)
        : comparison;
  }

  /** A linear term that is never negative, and at least 1 where the condition holds; or null. */
  private static Term atLeastOneIf(Formula condition) {
    for (Formula part : FormulaFactory.conjuncts(condition)) {
      Term count = part instanceof Formula.Local local ? local.holds() : InFlightSum.someIn(part);
      if (count != null) {
        return count;
      }
    }
    return null;
  }
}
