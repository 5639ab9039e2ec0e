package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.sum.BranchAndCut;
import io.cutcheck.detect.sum.FunctionOfSums;
import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import java.util.Optional;

/**
 * Decides a formula that is a function of a few wide sums, such as two thresholds at once or a
 * product, by {@link BranchAndCut}. The problem is NP-hard, so it has a limit. Cost: usually a flow
 * or two for each window of the run.
 */
public final class CuttingPlanesRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return goal.linear().isPresent()
        ? Optional.empty()
        : functionOf(goal.formula(), goal.order(), context)
            .flatMap(function -> decide(function, goal.order(), context));
  }

  /**
   * Takes a formula such as "three of these four sums" whole, since its cases would repeat each
   * other's flows.
   */
  public static Optional<Conclusion> onWholeFormula(PossiblyGoal goal, PlanningContext context) {
    return !goal.isWhole
            || Lists.all(
                FormulaFactory.disjuncts(goal.formula()), Formula.Compare.class::isInstance)
        ? Optional.empty()
        : functionOf(goal.formula(), goal.order(), context)
            .filter(FunctionOfSums::repeatsItsSums)
            .flatMap(function -> decide(function, goal.order(), context));
  }

  private static Optional<FunctionOfSums> functionOf(
      Formula formula, EventOrder order, PlanningContext context) {
    return FunctionOfSums.of(formula, order, context.formulas(), context.linearizer());
  }

  private static Optional<Conclusion> decide(
      FunctionOfSums function, EventOrder order, PlanningContext context) {
    Meter meter = context.meter().share(context.stepsOfPasses(EngineLimits.CUTTING_PLANE_PASSES));
    return new BranchAndCut(order, function, meter).solve();
  }
}
