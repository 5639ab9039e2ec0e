package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.plan.Finding;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/** Every schedule avoids a formula that is true at no cut. The refutation is the evidence. */
public final class NeverTrueRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Finding> apply(DefinitelyGoal goal, PlanningContext context) {
    return goal.possibly() instanceof Finding.Refuted(Derivation refutation)
        ? Optional.of(Finding.neverTrue(goal.order(), refutation))
        : Optional.empty();
  }
}
