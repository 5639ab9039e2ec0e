package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Guesses a {@link Passage}, which every schedule goes through, and shows that the formula's
 * negation is not possible in it. That turns {@code definitely} into {@code possibly}. Cost: a
 * slice and a subgoal for each guess that survives a few sample cuts. The constants differ in where
 * their guesses come from.
 */
public enum BottleneckRule implements Rule<DefinitelyGoal> {
  /** Where its local conjuncts overlap, and where its sums can fall least far. */
  FROM_FORMULA,
  /** Around the events that a greedy schedule could not take. */
  AT_DEAD_ENDS,
  /** After the events that can make the formula true, if those are rare. */
  AT_RARE_EVENTS;

  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    BottleneckCandidates candidates = goal.candidates();
    Function<List<Passage>, Optional<Conclusion>> test =
        guesses ->
            goal.tester()
                .firstTrue(guesses)
                .map(it -> goal.trueThroughout(it.passage(), it.inside()));
    return switch (this) {
      case FROM_FORMULA ->
          test.apply(candidates.atOverlaps(OverlapRule.localsOf(goal.formula())))
              .or(
                  () ->
                      goal.firstOf(
                          goal.widestSums(),
                          EngineLimits.BOTTLENECK_PASSES,
                          sum -> test.apply(candidates.atHighFloors(sum))));
      case AT_DEAD_ENDS ->
          goal.firstOf(
              goal.trials().deadEnds(),
              EngineLimits.BOTTLENECK_PASSES,
              cut -> test.apply(candidates.atDeadEnd(cut)));
      case AT_RARE_EVENTS -> test.apply(candidates.after(goal.rareTurns()));
    };
  }
}
