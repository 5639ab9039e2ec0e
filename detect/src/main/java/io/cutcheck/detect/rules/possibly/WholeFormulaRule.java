package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.Optional;

/** Solves a whole formula case by case, and offers what stays open to the costlier rules once. */
public final class WholeFormulaRule implements Rule<WholeFormulaGoal> {
  @Override
  public Optional<Conclusion> apply(WholeFormulaGoal goal, PlanningContext context) {
    Conclusion conclusion = context.solve(new PossiblyGoal(goal.order(), goal.formula(), context));
    return Optional.of(
        conclusion instanceof Conclusion.Open open
            ? context
                .solve(new RemainderGoal(open.order(), open.formula(), open.obstacle()))
                .under(open.completion())
            : conclusion);
  }
}
