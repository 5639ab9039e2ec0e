package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Splits a conjunction by the values of one process that many others are compared with, as in "a
 * majority is behind the leader" or "all agree". Once those values are fixed, each such comparison
 * is a local condition, and what is left is often linear (after Stoller and Schneider 1995). The
 * cases cover every state in which the conjunction can be true, so the split is exact. Cost: a
 * subgoal for each value. It gives up at the first that stays open, as the others are like it.
 */
public final class PivotRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {

    List<Formula> parts =
        goal.formula() instanceof Formula.Compare
            ? List.of(goal.formula())
            : goal.conjuncts().irregularParts();
    if (!goal.mayPivot
        || !(PivotCases.of(goal.formula(), parts, context).orElse(null)
            instanceof PivotCases pivot)) {
      return Optional.empty();
    }
    List<Derivation> refutations = new ArrayList<>();
    for (int number = 0; number < pivot.cases(); number++) {

      Conclusion conclusion = solveCase(pivot, number, goal.withoutPivots(), context);

      if (!(conclusion instanceof Conclusion.Refuted refuted)) {
        return Optional.of(conclusion).filter(Conclusion.Witness.class::isInstance);
      }
      refutations.add(refuted.derivation());
    }
    return Optional.of(Conclusion.refuted(pivot.step(refutations)));
  }

  private static Conclusion solveCase(
      PivotCases pivot, int number, PossiblyGoal whole, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    Formula near = pivot.inCase(number);
    Conclusion conclusion = context.solve(whole.about(near));
    return conclusion instanceof Conclusion.Witness && !whole.isSettledBy(conclusion)
        ? context.solve(whole.about(formulas.and(near, formulas.all(pivot.aside()))))
        : conclusion;
  }
}
