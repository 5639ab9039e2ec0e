package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.interval.Intervals;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * An interval holds at some cut exactly if its start ranks before its end, and then at the least
 * cut that has its start. Cost: the number of intervals, and one pass for the witness.
 */
public final class AnyIntervalRule implements Rule<AnyIntervalGoal> {
  @Override
  public Optional<Conclusion> apply(AnyIntervalGoal goal, PlanningContext context) {
    Intervals intervals = new Intervals(goal.order());
    goal.conditions().forEach(intervals::add);
    context.meter().charge(intervals.size());
    return Optional.of(
        intervals
            .earliestCut()
            .map(Conclusion::witness)
            .orElse(Conclusion.refuted(Derivation.ELIMINATION)));
  }
}
