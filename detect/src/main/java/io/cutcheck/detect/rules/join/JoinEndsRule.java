package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Modality;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every schedule passes the empty cut and the full one, so a predicate that is true at either is
 * unavoidable. That settles {@code definitely} for all that stays true once it is. Cost: two joins
 * on one cut each.
 */
public final class JoinEndsRule implements Rule<JoinGoal> {
  @Override
  public Optional<Conclusion> apply(JoinGoal goal, PlanningContext context) {
    if (goal.modality() != Modality.DEFINITELY) {
      return Optional.empty();
    }
    return Stream.of(goal.order().least(), goal.order().greatest())
        .filter(
            end ->
                context.joins().solve(goal.query(), end, end, context.meter())
                    instanceof JoinResult.Match)
        .<Conclusion>map(end -> new Conclusion.Unavoidable(end, Derivation.END_OF_RUN))
        .findFirst();
  }
}
