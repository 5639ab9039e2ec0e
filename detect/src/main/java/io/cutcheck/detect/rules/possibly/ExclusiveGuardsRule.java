package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.pair.PairSolver;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Mutual exclusion: if no two of the conditions' guards ever hold at once, no condition does,
 * whatever else it asks. Cost: at most one pass, with no vector clocks.
 */
public final class ExclusiveGuardsRule implements Rule<PairGoal> {
  @Override
  public Optional<Conclusion> apply(PairGoal goal, PlanningContext context) {
    context.chargePasses(goal.order(), 1);
    return new PairSolver(goal.order(), context.formulas())
        .exclusiveGuards(goal.conditions())
        .map(guards -> Conclusion.refuted(new Derivation.MutualExclusion(guards.startsInOrder())));
  }
}
