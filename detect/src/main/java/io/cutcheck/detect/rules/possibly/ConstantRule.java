package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/** Writing out folds what the run's values settle in any order, and may leave only a constant. */
public final class ConstantRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return goal.formula() instanceof Formula.Truth(boolean value)
        ? Optional.of(
            value
                ? Conclusion.witness(goal.order().least())
                : Conclusion.refuted(Derivation.BOUNDS))
        : Optional.empty();
  }
}
