package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every schedule passes the empty cut and the full one. This also decides a stable predicate, which
 * is true at the end or else never. Cost: two evaluations.
 */
public final class EndOfRunRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    return Stream.of(goal.order().least(), goal.order().greatest())
        .filter(end -> context.isTrue(goal.bound(), end))
        .findFirst()
        .map(end -> new Conclusion.Unavoidable(end, Derivation.END_OF_RUN));
  }
}
