package io.cutcheck.detect.rules.laws;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.induction.RunningTotal;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Decides a law with sums over keys without keeping their addends, of which there may be millions.
 * Each goes into a {@link RunningTotal} as it is bound, and mostly all cancel. What is left has the
 * same value at every consistent cut, and goes to {@link LawRule}.
 */
public final class RunningTotalRule implements Rule<SymbolicGoal> {
  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    if (goal.modality() != Modality.POSSIBLY || !hasLaw(goal.predicate())) {
      return Optional.empty();
    }
    PlanningContext nested = context.nested(context.stepsOfPasses(EngineLimits.BALANCE_PASSES));
    try {
      RunningTotal total = new RunningTotal(nested);
      Formula rest =
          new Binder(context.trace(), context.indexes())
              .bind(goal.predicate(), nested.formulas(), total);
      if (total.mayHaveWrapped()) {
        return Optional.empty();
      }
      if (Formula.FALSE.equals(rest)) {
        return Optional.of(Conclusion.refuted(new Derivation.Induction(Derivation.BOUNDS)));
      }
      var written =
          new WrittenGoal(
              goal.modality(),
              goal.order(),
              rest,
              it -> Conclusion.open(goal.order(), it, "it is no law"));
      return Optional.of(nested.solve(written)).filter(it -> !(it instanceof Conclusion.Open));
    } catch (MemoryLimit.Exceeded _) {
      return Optional.empty();
    }
  }

  private static boolean hasLaw(Expr expr) {
    return switch (expr) {
      case Expr.Comparison it -> it.relation() == Relation.NOT_EQUAL && sumsOverKeys(it);
      case Expr.And _, Expr.Or _ -> expr.children().stream().anyMatch(RunningTotalRule::hasLaw);
      default -> false;
    };
  }

  private static boolean sumsOverKeys(Expr expr) {
    if (expr instanceof Expr.Aggregate(var fold, Expr body, var clauses, _)) {
      return (fold == Expr.Fold.SUM || fold == Expr.Fold.COUNT)
          && (sumsOverKeys(body)
              || clauses.stream()
                  .map(Expr.Clause::domain)
                  .anyMatch(
                      it ->
                          it instanceof Expr.Domain.PresentKeys
                              || it instanceof Expr.Domain.AllKeys));
    }
    return expr.children().stream().anyMatch(RunningTotalRule::sumsOverKeys);
  }
}
