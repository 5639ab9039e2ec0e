package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.rules.possibly.PossiblyGoal;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Every schedule avoids a formula that is true at no cut. The refutation is the evidence. It gets
 * few steps, since any schedule would do as evidence too, and the next rule tries some.
 */
public final class NeverTrueRule implements Rule<DefinitelyGoal> {
  private static final int PASSES = 10;

  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    PlanningContext brief = context.nested(context.stepsOfPasses(PASSES));
    return brief.solve(new PossiblyGoal(goal.order(), goal.formula(), brief))
            instanceof Conclusion.Refuted(Derivation refutation)
        ? Optional.of(Conclusion.neverTrue(goal.order(), refutation))
        : Optional.empty();
  }
}
