package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Guesses a conjunction of local conditions that implies the formula: every process at its best in
 * one of the disjuncts, or as it is at a known true cut. If that is unavoidable, which {@link
 * OverlapRule} decides, so is the formula. Cost: a pass for each guess.
 */
public final class SufficientConditionRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    SufficientConditions conditions = new SufficientConditions(context);
    Function<int[], Optional<Conclusion>> asAt =
        cut -> implied(conditions.asAt(cut, goal.formula()), goal, context);
    return goal.firstOf(
            FormulaFactory.disjuncts(goal.formula()).stream()
                .limit(EngineLimits.SUFFICIENT_DISJUNCTS)
                .toList(),
            EngineLimits.SUFFICIENT_CONDITION_PASSES,
            part -> implied(conditions.atBest(part), goal, context))
        .or(
            () ->
                goal.possibly() instanceof Conclusion.Witness(int[] cut, _)
                    ? asAt.apply(cut)
                    : Optional.empty())
        .or(() -> goal.trials().witness().flatMap(asAt));
  }

  private static Optional<Conclusion> implied(
      Formula stronger, DefinitelyGoal goal, PlanningContext context) {
    List<StepFunction> locals = OverlapRule.localsOf(stronger);
    return locals.isEmpty()
        ? Optional.empty()
        : Optional.of(OverlapRule.decide(goal, locals, context))
            .filter(Conclusion.Unavoidable.class::isInstance);
  }
}
