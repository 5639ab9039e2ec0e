package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.Optional;

/**
 * Builds a schedule greedily, holding back each event that would make the formula true. If it gets
 * through, it is the evidence. If not, its dead ends guide the later rules. Cost: linear.
 */
public enum GreedyScheduleRule implements Rule<DefinitelyGoal> {
  /** Keeps close to the run's own order. */
  PLAIN,
  /** Takes the events that may make it false as early as it can. That plan costs a sweep. */
  EAGER;

  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    return goal.trials().avoid(this == EAGER, context.meter()::charge).map(Conclusion::avoided);
  }
}
