package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.PairCountFactoring;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Rewrites a count over pairs as products of sums: see {@link PairCountFactoring}. The value is the
 * same in every global state, and a few sums are something that flows can bound.
 */
public final class FactoringRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    List<Formula> conjuncts = goal.isWhole ? FormulaFactory.conjuncts(goal.formula()) : List.of();
    List<Formula> factored = conjuncts.stream().map(it -> factored(it, context)).toList();
    if (IntStream.range(0, conjuncts.size()).allMatch(i -> conjuncts.get(i) == factored.get(i))) {
      return Optional.empty();
    }
    Formula formula = context.normaliser().normalise(context.formulas().all(factored));
    return Optional.of(
        context
            .solve(new PossiblyGoal(goal.order(), formula, context))
            .under(Derivation.Factoring::new));
  }

  private static Formula factored(Formula formula, PlanningContext context) {
    return formula instanceof Formula.Compare(Relation relation, Term.Sum sum, Term.Constant bound)
        ? PairCountFactoring.of(sum, context.formulas())
            .map(it -> context.formulas().compare(relation, it, bound))
            .orElse(formula)
        : formula;
  }
}
