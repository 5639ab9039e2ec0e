package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.sum.ExactSumSearch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A sum can equal a number only if it can be at least that and at most that. Between two such cuts
 * it must meet the number if no event changes it by more than 1 (Mittal and Garg 2001), and often
 * does otherwise. Cost: two inequalities and a few passes.
 */
public final class ExactSumRule implements Rule<PossiblyGoal> {
  private static final int PASSES = 4;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    Optional<LinearConstraint> equation = goal.linear().filter(LinearConstraint::exact);
    if (equation.isEmpty()
        || !(goal.formula() instanceof Formula.Compare(_, Term sum, Term.Constant(long bound)))) {
      return Optional.empty();
    }
    List<int[]> cuts = new ArrayList<>();
    for (int sign : new int[] {1, -1}) {
      Conclusion half = context.solve(goal.about(context.normaliser().reaches(sign, sum, bound)));
      if (half instanceof Conclusion.Refuted) {
        return Optional.of(half);
      }
      if (half instanceof Conclusion.Witness(int[] cut, _)) {
        cuts.add(cut);
      }
    }
    context.chargePasses(goal.order(), PASSES);
    return cuts.size() < 2
        ? Optional.empty()
        : ExactSumSearch.between(goal.order(), equation.get(), cuts.getFirst(), cuts.getLast())
            .map(Conclusion::witness);
  }
}
