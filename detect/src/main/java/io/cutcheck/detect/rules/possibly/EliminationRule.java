package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds the least cut at which a conjunction's linear parts hold, or the greatest for its
 * post-linear parts (Chase and Garg 1998). If there is none, the conjunction is refuted; if the
 * other parts hold there too, it is a witness. Cost: one pass each way.
 */
public final class EliminationRule implements Rule<PossiblyGoal> {

  private static final int EVENTS_PER_CHANGE = 4;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    if ((goal.conjuncts().hasLinearParts() || goal.conjuncts().hasPostLinearParts())
        && isPlainlyFalse(goal, context)) {
      return Optional.of(Conclusion.refuted(Derivation.ELIMINATION));
    }
    Optional<Conclusion> conclusion =
        goal.conjuncts().hasLinearParts()
            ? judge(goal.leastCut(), goal, context)
            : Optional.empty();
    if (conclusion.isEmpty() && goal.conjuncts().hasLinearParts() && isOutOfReach(goal, context)) {
      return Optional.of(Conclusion.refuted(Derivation.ELIMINATION));
    }
    if (conclusion.isEmpty() && goal.conjuncts().hasPostLinearParts()) {
      return judge(goal.conjuncts().greatestCut(context.meter()), goal, context);
    }
    return conclusion;
  }

  /**
   * Whether some other part has only local conditions and sums that can't come true from the least
   * cut on. So it is with a conservation law that holds once all processes have passed some point.
   */
  private static boolean isOutOfReach(PossiblyGoal goal, PlanningContext context) {
    int[] least = goal.leastCut().orElseThrow();
    Predicate<Formula> fallsShort =
        part ->
            (part instanceof Formula.Local(StepFunction holds)
                    ? Optional.of(new LinearConstraint(List.of(holds), 1, false))
                    : context.linear(part))
                .filter(sum -> sum.ceilingFrom(least, context.meter()) < sum.bound())
                .isPresent();
    return goal.conjuncts().irregularParts().stream()
        .anyMatch(part -> FormulaFactory.disjuncts(part).stream().allMatch(fallsShort));
  }

  private static Optional<Conclusion> judge(
      Optional<int[]> cut, PossiblyGoal goal, PlanningContext context) {
    return cut.isEmpty()
        ? Optional.of(Conclusion.refuted(Derivation.ELIMINATION))
        : cut.filter(it -> context.isTrue(goal.formula(), it)).map(Conclusion::witness);
  }

  /** Where there is a sum for each of many processes, the timeline spares most of them a pass. */
  private static boolean isPlainlyFalse(PossiblyGoal goal, PlanningContext context) {
    LinearConstraint constraint = goal.linear().filter(it -> !it.exact()).orElse(null);
    if (constraint == null || goal.isWhole || !WeightedSum.fits(constraint)) {
      return false;
    }
    WeightedSum sum = new WeightedSum(constraint, goal.order().events());
    return sum.changes() < goal.order().openCount() / EVENTS_PER_CHANGE
        && new MaximumClosure(goal.order(), sum, context.meter())
            .carrying(goal.memo.sums)
            .plainlyStaysBelow(sum.weightFor(constraint.bound()));
  }
}
