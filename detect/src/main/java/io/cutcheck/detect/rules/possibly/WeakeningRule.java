package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Tries what follows from a count of conditions on several processes each: see {@link
 * CountWeakener}. If the weaker formula is never true, nor is the original. Its witness is tested
 * on the original.
 */
public final class WeakeningRule implements Rule<WholeFormulaGoal> {
  @Override
  public Optional<Conclusion> apply(WholeFormulaGoal goal, PlanningContext context) {
    Formula weaker = new CountWeakener(context).of(goal.formula());
    if (weaker == goal.formula()) {
      return Optional.empty();
    }
    PossiblyGoal original = PossiblyGoal.of(goal.order(), goal.formula());
    return Optional.of(context.solve(original.about(weaker)))
        .filter(conclusion -> original.isSettledBy(conclusion, context))
        .map(conclusion -> conclusion.under(Derivation.CountWeakening::new));
  }
}
