package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.interval.Intervals;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Tries each of the first few irregular conjuncts alone, and each two that are unions of intervals.
 * One that is never true refutes the whole, and its witness may do for the whole.
 */
public final class FewerConjunctsRule implements Rule<ConjunctionGoal> {
  @Override
  public Optional<Conclusion> apply(ConjunctionGoal goal, PlanningContext context) {
    if (!(goal.formula() instanceof Formula.All(List<Formula> all))) {
      return Optional.empty();
    }
    List<Formula> parts =
        goal.conjuncts().irregularParts().stream()
            .limit(EngineLimits.CONJUNCTS_TRIED_ALONE)
            .toList();
    List<Formula> weaker = new ArrayList<>(parts);
    List<Formula> intervals = parts.stream().filter(Intervals::isUnion).toList();
    for (int i = 0; i < intervals.size() && all.size() > 2; i++) {
      for (Formula other : intervals.subList(0, i)) {
        weaker.add(context.formulas().and(other, intervals.get(i)));
      }
    }
    PossiblyGoal whole = goal.possibly().withoutPivots();
    for (Formula part : weaker) {
      Conclusion conclusion = whole.memo().conjunctsAlone.get(part);
      if (conclusion == null) {
        conclusion = context.solve(whole.about(part));
        whole.memo().conjunctsAlone.put(part, conclusion);
      }
      if (whole.isSettledBy(conclusion, context)) {
        return Optional.of(conclusion.under(keeping(FormulaFactory.conjuncts(part), context)));
      }
    }
    return Optional.empty();
  }

  /** The step that drops all but these conjuncts. */
  private static UnaryOperator<Derivation> keeping(List<Formula> kept, PlanningContext context) {
    return rest -> new Derivation.Conjuncts(kept.stream().map(context::processesOf).toList(), rest);
  }
}
