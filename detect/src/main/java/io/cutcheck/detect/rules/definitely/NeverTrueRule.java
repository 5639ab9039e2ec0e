package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/** Every schedule avoids a formula that is true at no cut. The refutation is the evidence. */
public final class NeverTrueRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    return goal.possibly() instanceof Conclusion.Refuted(Derivation refutation)
        ? Optional.of(Conclusion.neverTrue(goal.order(), refutation))
        : Optional.empty();
  }
}
