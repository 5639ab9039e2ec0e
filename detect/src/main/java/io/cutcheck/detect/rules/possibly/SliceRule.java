package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.linear.ClassifiedConjuncts;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * The cuts at which a conjunction's regular parts hold are the cuts of an order with more edges,
 * the slice (Mittal and Garg 2005). The other parts are decided on that. Cost: some ten passes.
 */
public final class SliceRule implements Rule<PossiblyGoal> {
  /** What it costs to build a slice. */
  public static final int PASSES = 10;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    ClassifiedConjuncts conjuncts = goal.conjuncts();
    if (!conjuncts.hasRegularParts()) {
      return Optional.empty();
    }
    context.chargePasses(goal.order(), PASSES);
    EventOrder slice = goal.leastCut().flatMap(conjuncts::slice).orElse(null);
    if (slice == null) {
      return Optional.of(Conclusion.refuted(Derivation.ELIMINATION));
    }
    if (conjuncts.partsBeyondPairs().size() < conjuncts.irregularParts().size()) {
      Formula weaker = context.formulas().all(conjuncts.partsBeyondPairs());
      Conclusion conclusion =
          context.solve(new PossiblyGoal(slice, weaker, context).withoutPivots());
      if (goal.isSettledBy(conclusion)) {
        return Optional.of(conclusion);
      }
    }
    Formula others = context.formulas().all(conjuncts.irregularParts());
    return Optional.of(context.solve(new PossiblyGoal(slice, others, context).withoutPivots()));
  }
}
