package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinSolver;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Modality;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.JoinPlan;
import java.util.Optional;

/**
 * Looks for members of the outer domains, and a cut, that make the predicate true. If there are
 * none, it is never true, and so any schedule avoids it. {@link JoinSolver} has the method, why it
 * is sound and what it costs.
 */
public final class JoinRule implements Rule<JoinGoal> {
  @Override
  public Optional<Conclusion> apply(JoinGoal goal, PlanningContext context) {
    boolean possibly = goal.modality() == Modality.POSSIBLY;
    JoinSolver joins = goal.isShortTurn() ? context.joins().forShortTurn() : context.joins();
    JoinSolver solver = goal.anyMatchDoes() || !possibly ? joins.stoppingAtFirstMatch() : joins;
    return switch (solver.solve(goal.query(), context.meter())) {
      case JoinResult.Match match ->
          Optional.<Conclusion>of(new Conclusion.Witness(match.cut(), match.tuple()))
              .filter(_ -> possibly);
      case JoinResult.NoMatch(JoinPlan plan) -> {
        Derivation empty = new Derivation.Join(plan);
        yield Optional.of(
            possibly ? Conclusion.refuted(empty) : Conclusion.neverTrue(goal.order(), empty));
      }
      case JoinResult.Unfinished _ -> Optional.empty();
    };
  }
}
