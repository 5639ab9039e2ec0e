package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Guesses a conjunction of local conditions that implies the formula. If that is unavoidable, which
 * {@link OverlapRule} decides, so is the formula. Cost: a pass for each guess. The constants differ
 * in where their guesses come from.
 */
public enum SufficientConditionRule implements Rule<DefinitelyGoal> {
  /** Every process at its best in one of the first disjuncts, or as it is at a known true cut. */
  LIKELY,
  /** Every process as it is at a true cut next to a dead end. */
  AT_DEAD_ENDS,
  /** Every process at its best in one of the other disjuncts. */
  REMAINING;

  private static final int DISJUNCTS_TRIED_EARLY = 512;
  private static final int MOST_PASSES = 600;

  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    SufficientConditions conditions = new SufficientConditions(context);
    List<Formula> disjuncts = FormulaFactory.disjuncts(goal.formula());
    int early = Math.min(disjuncts.size(), DISJUNCTS_TRIED_EARLY);
    Function<Formula, Optional<Conclusion>> atBest =
        part -> implied(conditions.atBest(part), goal, context);
    Function<int[], Optional<Conclusion>> asAt =
        cut -> implied(conditions.asAt(cut, goal.formula()), goal, context);
    return switch (this) {
      case LIKELY ->
          goal.firstOf(disjuncts.subList(0, early), MOST_PASSES, atBest)
              .or(
                  () ->
                      goal.possibly() instanceof Conclusion.Witness(int[] cut)
                          ? asAt.apply(cut)
                          : Optional.empty())
              .or(() -> goal.trials().witness().flatMap(asAt));
      case AT_DEAD_ENDS ->
          goal.firstOf(
              goal.trials().deadEnds().stream()
                  .flatMap(it -> goal.trueCutsBeyond(it).stream())
                  .toList(),
              MOST_PASSES,
              asAt);
      case REMAINING ->
          goal.firstOf(disjuncts.subList(early, disjuncts.size()), 10 * MOST_PASSES, atBest);
    };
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
