package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import java.util.Optional;

/**
 * Decides a predicate that is too deeply nested to write out by a {@link RelaxedPredicate}, which
 * is true wherever the original is. If that is never true, or can be avoided, so it is with the
 * original. Any other conclusion says nothing.
 */
public final class RelaxationRule implements Rule<SymbolicGoal> {
  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    if (!RelaxedPredicate.isDeep(goal.predicate())) {
      return Optional.empty();
    }
    RelaxedPredicate relaxed = new RelaxedPredicate(goal.predicate());
    Conclusion conclusion = context.solve(goal.about(relaxed.predicate()));
    return conclusion instanceof Conclusion.Refuted || conclusion instanceof Conclusion.Avoided
        ? Optional.of(conclusion.under(relaxed::step))
        : Optional.empty();
  }
}
