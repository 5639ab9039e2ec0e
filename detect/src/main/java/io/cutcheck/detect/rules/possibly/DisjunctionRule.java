package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.pair.PairCondition;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * {@code possibly} distributes over {@code or}. All single intervals become one subgoal, and so do
 * all pair conditions, since one sweep decides any number of those. Each other disjunct is a
 * subgoal of its own.
 */
public final class DisjunctionRule implements Rule<PossiblyGoal> {
  /** With more conjunctions than this, their guards are first tried as one pair question. */
  private static final int MOST_TRIED_ALONE = 8;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return goal.formula() instanceof Formula.Truth
        ? Optional.empty()
        : Optional.of(solve(goal, context));
  }

  private static Conclusion solve(PossiblyGoal goal, PlanningContext context) {
    EventOrder order = goal.order();
    FormulaFactory formulas = context.formulas();
    ClassifiedDisjuncts sorted = new ClassifiedDisjuncts(goal.formula(), context);
    CaseList cases = new CaseList(goal, context);
    if (!sorted.single.isEmpty()) {
      cases.add(formulas.any(sorted.single), () -> new AnyIntervalGoal(order, sorted.single));
    }
    if (sorted.twoSided.size() > 1) {
      cases.addRest(
          new PairGoal(order, sorted.twoSided, () -> formulas.any(sorted.twoSidedFormulas)));
    } else {
      sorted.others.addAll(0, sorted.twoSidedFormulas);
    }
    if (sorted.others.size() > MOST_TRIED_ALONE
        && sorted.guardsOfOthers() instanceof List<PairCondition> guards
        && context.solve(new PairGoal(order, guards, goal::formula))
            instanceof Conclusion.Refuted(Derivation derivation)) {
      cases.addRefutedRest(derivation);
      sorted.others.clear();
    }
    Set<Formula> sums = new HashSet<>(); // an aggregate may give the same sum for many members
    for (Formula conjunction : sorted.others) {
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
