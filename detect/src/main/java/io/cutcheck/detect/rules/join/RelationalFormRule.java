package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import java.util.Optional;

/**
 * Restates a predicate as a relational query, and hands that to the rules of this package. It has
 * the same value at every cut. They get steps in proportion to the run, so that the other rules
 * still have their turn if a join does not end.
 */
public enum RelationalFormRule implements Rule<SymbolicGoal> {
  /** Before the predicate is written out, for those that a join is likely to do better on. */
  IF_SUITED,
  /** For the others, once they have proved too large to write out. */
  OTHERWISE;

  private static final int PASSES = 1_000;

  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    return JoinQuery.of(goal.predicate(), context.trace())
        .filter(query -> query.suitsJoin() == (this == IF_SUITED))
        .map(
            query ->
                context
                    .nested(context.stepsOfPasses(PASSES))
                    .solve(new JoinGoal(goal.modality(), query, goal.order())))
        .filter(conclusion -> !(conclusion instanceof Conclusion.TooLarge));
  }
}
