package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.closure.TickCeiling;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.detect.plan.Finding;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.detect.sum.WeightedSum;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Refutes a sum that few events change, such as one process's inbox, without a pass over the run.
 * At each of some coarse ticks of the timeline, every process is let take its best state. If the
 * total never reaches the bound, no cut does. Cost: the sum's changes and the ticks. The timeline
 * costs a few passes, so this is tried only once a formula has shown that it has many cases.
 */
public final class CoarseCeilingRule implements Rule<ConjunctionGoal> {
  private static final int LEAST_CASES = 4;
  private static final int EVENTS_PER_CHANGE = 8;
  private static final int STEPS_PER_CHANGE = 8;
  private static final int MOST_TICKS = 2_048;

  @Override
  public Optional<Finding> apply(ConjunctionGoal goal, PlanningContext context) {
    PossiblyGoal.Memo memo = goal.possibly().memo();
    LinearConstraint constraint = goal.linear().filter(it -> !it.exact()).orElse(null);
    if (constraint == null || ++memo.inequalities <= LEAST_CASES || !WeightedSum.fits(constraint)) {
      return Optional.empty();
    }
    EventOrder order = goal.order();
    long changes = constraint.parts().stream().mapToLong(StepFunction::size).sum();
    if (changes > Math.max(MOST_TICKS, order.openCount() / EVENTS_PER_CHANGE)) {
      return Optional.empty();
    }
    Timeline timeline = order.timeline();
    int stride = timeline.lastTick() / MOST_TICKS + 1;
    if (memo.coarseChain == null) {
      context.chargePasses(order, 3);
      int ticks = timeline.lastTick() / stride;
      memo.coarseChain =
          order.inRun(
              IntStream.rangeClosed(1, ticks).map(it -> timeline.hubEvent(it * stride)).toArray());
    }
    context.meter().charge(STEPS_PER_CHANGE * changes + memo.coarseChain.length);
    if (TickCeiling.highestOf(order, constraint.parts(), stride) >= constraint.bound()) {
      return Optional.empty();
    }
    return Optional.of(
        SumRule.refutedBy(
            SumSolver.withoutFlow(order, new WeightedSum(constraint), memo.coarseChain)));
  }
}
