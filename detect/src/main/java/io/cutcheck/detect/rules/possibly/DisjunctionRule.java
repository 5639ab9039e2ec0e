package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.interval.Intervals;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * {@code possibly} distributes over {@code or}. All single intervals become one subgoal, and each
 * other disjunct is a subgoal of its own.
 */
public final class DisjunctionRule implements Rule<PossiblyGoal> {
  private static final int WORK_PER_CASE = 200;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return goal.formula() instanceof Formula.Truth
        ? Optional.empty()
        : Optional.of(solve(goal, context));
  }

  private static Conclusion solve(PossiblyGoal goal, PlanningContext context) {
    List<Formula> disjuncts = FormulaFactory.disjuncts(goal.formula());
    context.meter().charge((long) WORK_PER_CASE * disjuncts.size());
    Map<Boolean, List<Formula>> isInterval =
        disjuncts.stream().collect(Collectors.partitioningBy(Intervals::canHold));
    List<Formula> single = isInterval.get(true);
    CaseList cases = new CaseList(goal, context);
    if (!single.isEmpty()) {
      cases.add(context.formulas().any(single), () -> new AnyIntervalGoal(goal.order(), single));
    }
    Set<Formula> sums = new HashSet<>(); // an aggregate may give the same sum for many members
    for (Formula conjunction : isInterval.get(false)) {
      if (!isPlainSum(conjunction) || sums.add(conjunction)) {
        cases.add(conjunction, () -> conjunctionGoal(goal.about(conjunction), context));
      }
    }
    return cases.solve();
  }

  private static Goal conjunctionGoal(PossiblyGoal goal, PlanningContext context) {
    return goal.formula() instanceof Formula.Truth ? goal : new ConjunctionGoal(goal, context);
  }

  private static boolean isPlainSum(Formula formula) {
    return formula instanceof Formula.Compare(_, Term.Sum sum, Term.Constant _)
        && sum.addends().stream().allMatch(Linearizer::isLinear);
  }
}
