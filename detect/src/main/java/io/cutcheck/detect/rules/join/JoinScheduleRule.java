package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinResult;
import io.cutcheck.detect.join.JoinSolver;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Modality;
import java.util.Optional;

/**
 * Runs the join on the order of one schedule, whose only cuts are those that it passes. If that
 * finds no match, the schedule avoids the predicate. Cost: that of the join, and two sweeps.
 */
public final class JoinScheduleRule implements Rule<JoinGoal> {
  @Override
  public Optional<Conclusion> apply(JoinGoal goal, PlanningContext context) {
    if (goal.modality() != Modality.DEFINITELY || goal.query().readsOrder()) {
      return Optional.empty();
    }
    context.chargePasses(goal.order(), 3);
    JoinSolver alongSchedule = new JoinSolver(goal.order().ofItsSchedule(), context.indexes());
    return alongSchedule.solve(goal.query(), context.meter()) instanceof JoinResult.NoMatch
        ? Optional.of(Conclusion.avoided(goal.order()::schedule))
        : Optional.empty();
  }
}
