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
    PossiblyGoal original = PossiblyGoal.of(goal.order(), goal.formula());
    for (Derivation.Weakening way : Derivation.Weakening.values()) {
      Formula weaker = new CountWeakener(way, context).of(goal.formula());
      if (weaker != goal.formula()) {
        Conclusion conclusion = context.solve(original.about(weaker));
        if (original.isSettledBy(conclusion, context)) {
          return Optional.of(conclusion.under(rest -> new Derivation.CountWeakening(way, rest)));
        }
      }
    }
    return Optional.empty();
  }
}
