package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.List;
import java.util.Optional;

/**
 * Tries each of the first few irregular conjuncts alone. One that is never true refutes the whole,
 * and its witness may do for the whole.
 */
public final class FewerConjunctsRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    if (!(goal.formula() instanceof Formula.All)) {
      return Optional.empty();
    }
    List<Formula> parts = goal.conjuncts().irregularParts();
    for (Formula part :
        parts.subList(0, Math.min(parts.size(), EngineLimits.CONJUNCTS_TRIED_ALONE))) {
      Conclusion conclusion = goal.memo.conjunctsAlone.get(part);
      if (conclusion == null) {
        conclusion = context.solve(goal.withoutPivots().about(part));
        goal.memo.conjunctsAlone.put(part, conclusion);
      }
      if (goal.isSettledBy(conclusion)) {
        return Optional.of(conclusion);
      }
    }
    return Optional.empty();
  }
}
