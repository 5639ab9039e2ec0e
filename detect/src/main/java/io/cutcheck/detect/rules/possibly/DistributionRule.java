package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * {@code a and (b or c)} is {@code a and b} or {@code a and c}. This splits a conjunction on its
 * smallest disjunction, unless multiplying all of them out would give too many cases.
 */
public final class DistributionRule implements Rule<ConjunctionGoal> {
  @Override
  public Optional<Conclusion> apply(ConjunctionGoal goal, PlanningContext context) {
    List<Formula> parts = FormulaFactory.conjuncts(goal.formula());
    List<Formula> choices = parts.stream().filter(Formula.Any.class::isInstance).toList();
    double products =
        choices.stream().mapToDouble(DistributionRule::sizeOf).reduce(1, (a, b) -> a * b);
    if (choices.isEmpty() || products > EngineLimits.DISTRIBUTED_CASES) {
      return Optional.empty();
    }
    Formula smallest = Collections.min(choices, Comparator.comparingInt(DistributionRule::sizeOf));
    CaseList cases = new CaseList(goal.possibly(), context);
    for (Formula disjunct : FormulaFactory.disjuncts(smallest)) {
      List<Formula> chosen = parts.stream().map(it -> it == smallest ? disjunct : it).toList();
      cases.add(disjunct, () -> goal.possibly().about(context.formulas().all(chosen)));
    }
    return Optional.of(cases.solve());
  }

  private static int sizeOf(Formula disjunction) {
    return FormulaFactory.disjuncts(disjunction).size();
  }
}
