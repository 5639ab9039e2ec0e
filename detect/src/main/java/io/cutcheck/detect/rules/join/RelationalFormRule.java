package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.query.Modality;
import java.util.Optional;

/**
 * Restates a predicate as a relational query, and hands that to the rules of this package. It has
 * the same value at every cut. They get steps in proportion to the run, so that the other rules
 * still have their turn if a join does not end.
 */
public enum RelationalFormRule implements Rule<SymbolicGoal> {
  /** Before the predicate is written out, if a join is likely to do better. */
  FIRST,
  /** For the others, once they have proved too large to write out. */
  OTHERWISE;

  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    JoinQuery query = context.asJoin(goal.predicate()).orElse(null);
    int passes = query == null ? 0 : passesFor(query, goal);
    if (passes == 0) {
      return Optional.empty();
    }
    Conclusion conclusion =
        context
            .nested(context.stepsOfPasses(passes))
            .solve(new JoinGoal(goal.modality(), query, goal.order()));
    return Optional.of(conclusion).filter(it -> !(it instanceof Conclusion.TooLarge));
  }

  /**
   * Written out, a question about pairs of processes has a case for each pair, so it needs the
   * join. Bounds alone often settle one that compares each process with many others, so the join
   * gets a short turn. For {@code definitely}, the rules for formulas are better at both.
   */
  private int passesFor(JoinQuery query, SymbolicGoal goal) {
    boolean possibly = goal.modality() == Modality.POSSIBLY;
    if ((query.suitsJoin() || possibly && query.isAboutPairs()) == (this == FIRST)) {
      return EngineLimits.JOIN_PASSES;
    }
    return this == FIRST && possibly && query.onlyComparesProcesses()
        ? EngineLimits.SHORT_JOIN_PASSES
        : 0;
  }
}
