package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.pair.PairCondition;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.List;
import java.util.Optional;

/**
 * Hands a conjunction about just two processes, or two sets of messages, to the rules for pairs.
 */
public final class TwoSidedRule implements Rule<ConjunctionGoal> {
  @Override
  public Optional<Conclusion> apply(ConjunctionGoal goal, PlanningContext context) {
    return PairCondition.of(goal.formula(), context.formulas(), context.linearizer())
        .map(pair -> context.solve(new PairGoal(goal.order(), List.of(pair), goal::formula)));
  }
}
