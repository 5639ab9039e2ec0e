package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.closure.LowSumScheduler;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.Optional;

/**
 * Plans a schedule that keeps one of the formula's sums below its bound, by flows, and lets the
 * greedy scheduler follow that plan. A schedule that gets through is its own evidence. Cost: a flow
 * for each halving of the run.
 */
public final class LowSumScheduleRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    return goal.firstOf(
        goal.widestSums(),
        EngineLimits.LOW_SUM_SCHEDULE_PASSES,
        inequality ->
            context
                .linear(inequality)
                .filter(WeightedSum::fits)
                .flatMap(sum -> LowSumScheduler.below(goal.order(), sum, context.meter()))
                .flatMap(goal.trials()::avoidAlong)
                .map(Conclusion::avoided));
  }
}
