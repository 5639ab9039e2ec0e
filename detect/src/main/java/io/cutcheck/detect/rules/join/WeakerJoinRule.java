package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.query.Modality;
import java.util.Optional;

/**
 * A total over the whole run depends on too much of the cut for a join. But the conditions beside
 * it may have no match even without it, or one at which it happens to hold. Cost: a join of those,
 * and one on a single cut.
 */
public final class WeakerJoinRule implements Rule<SymbolicGoal> {
  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    JoinQuery query = JoinQuery.of(goal.predicate(), context.trace()).orElse(null);
    if (goal.modality() != Modality.POSSIBLY
        || query == null
        || !(query.withoutTotals().orElse(null) instanceof JoinQuery weaker)
        || !weaker.isAboutPairs()) {
      return Optional.empty();
    }
    PlanningContext nested = context.nested(context.stepsOfPasses(EngineLimits.JOIN_PASSES));
    Conclusion conclusion = nested.solve(new JoinGoal(Modality.POSSIBLY, weaker, goal.order()));
    if (conclusion instanceof Conclusion.Witness(int[] cut, _)
        && nested.joins().solve(query, cut, cut, nested.meter())
            instanceof JoinResult.Match match) {
      return Optional.of(new Conclusion.Witness(cut, match.tuple()));
    }
    return Optional.of(conclusion).filter(Conclusion.Refuted.class::isInstance);
  }
}
