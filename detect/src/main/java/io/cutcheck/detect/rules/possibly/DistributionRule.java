package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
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
    int place = ClassifiedDisjuncts.smallestDisjunction(parts);
    if (place < 0 || ClassifiedDisjuncts.products(parts) > EngineLimits.DISTRIBUTED_CASES) {
      return Optional.empty();
    }
    List<Formula> disjuncts = FormulaFactory.disjuncts(parts.get(place));
    List<Formula> choices = ClassifiedDisjuncts.split(parts, place, context.formulas());
    CaseList cases = new CaseList(goal.possibly(), context);
    for (int i = 0; i < choices.size(); i++) {
      PossiblyGoal choice = goal.possibly().about(choices.get(i));
      cases.add(disjuncts.get(i), () -> choice);
    }
    return Optional.of(cases.solve());
  }
}
