package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.pair.PairSolver;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Meets the intervals in the order of their starts, and tries each against those that need not have
 * ended (Stoller and Schneider 1995). It is exact. Cost: the intervals times their partners, and
 * vector clocks where news travels slowly.
 */
public final class PairSweepRule implements Rule<PairGoal> {
  @Override
  public Optional<Conclusion> apply(PairGoal goal, PlanningContext context) {
    context.chargePasses(goal.order(), 1);
    return Optional.of(
        new PairSolver(goal.order(), context.formulas())
            .find(goal.conditions())
            .map(Conclusion::witness)
            .orElse(Conclusion.refuted(Derivation.PAIR_SWEEP)));
  }
}
