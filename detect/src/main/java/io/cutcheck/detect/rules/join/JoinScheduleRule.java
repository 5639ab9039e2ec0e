package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinSolver;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.order.LazyScheduler;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Modality;
import io.cutcheck.trace.Trace;
import java.util.Optional;

/**
 * Runs the join on the order of one schedule, whose only cuts are those that it passes. If that
 * finds no match, the schedule avoids the predicate. It tries the run's own order, and then that of
 * the timestamps. Cost: for each, that of the join and a few sweeps.
 */
public final class JoinScheduleRule implements Rule<JoinGoal> {
  private static final int PASSES = 10;

  @Override
  public Optional<Conclusion> apply(JoinGoal goal, PlanningContext context) {
    if (goal.modality() != Modality.DEFINITELY || goal.query().readsOrder()) {
      return Optional.empty();
    }
    Trace trace = context.trace();
    // The ticks of a skew already keep the run's own order close to its timestamps.
    boolean timed =
        trace.timestamps().any()
            && trace.timestamps().firstIncomparable() < 0
            && trace.ticked().isEmpty();
    return along(trace.order(), goal, context)
        .or(
            () ->
                timed
                    ? along(LazyScheduler.byTimestamps(goal.order()), goal, context)
                    : Optional.empty());
  }

  private static Optional<Conclusion> along(int[] events, JoinGoal goal, PlanningContext context) {
    context.chargePasses(goal.order(), PASSES);
    JoinSolver solver = new JoinSolver(goal.order().along(events), context.indexes());
    return solver.solve(goal.query(), context.meter()) instanceof JoinResult.NoMatch
        ? Optional.of(Conclusion.avoided(() -> goal.order().schedule(events)))
        : Optional.empty();
  }
}
