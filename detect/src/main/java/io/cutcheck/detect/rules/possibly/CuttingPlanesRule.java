package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.sum.BranchAndCut;
import io.cutcheck.detect.sum.FunctionOfSums;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Decides a formula that is a function of a few wide sums, such as two thresholds at once or a
 * product, by {@link BranchAndCut}. The problem is NP-hard, so it has a limit. Cost: usually a flow
 * or two for each window of the run.
 */
public final class CuttingPlanesRule implements Rule<ConjunctionGoal> {
  private static final int MOST_PASSES = 600;

  @Override
  public Optional<Conclusion> apply(ConjunctionGoal goal, PlanningContext context) {
    if (goal.linear().isPresent()) {
      return Optional.empty();
    }
    Optional<FunctionOfSums> function =
        FunctionOfSums.of(goal.formula(), goal.order(), context.formulas(), context.linearizer());
    if (function.isEmpty()) {
      return Optional.empty();
    }
    Meter meter = context.meter().share(context.stepsOfPasses(MOST_PASSES));
    try {
      return switch (new BranchAndCut(goal.order(), function.get(), meter).solve()) {
        case BranchAndCut.TrueAt(int[] cut) -> Optional.of(Conclusion.witness(cut));
        case BranchAndCut.NeverTrue(Derivation derivation) ->
            Optional.of(Conclusion.refuted(derivation));
        case BranchAndCut.GaveUp _ -> Optional.empty();
      };
    } catch (OutOfSteps _) {
      return Optional.empty();
    }
  }
}
