package io.cutcheck.detect.rules.join;

import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Modality;
import java.util.List;
import java.util.Optional;

/**
 * Joins only the part of a predicate that is about pairs. The rest may depend on too much of the
 * cut for a join, as a total over the whole run does. But the part may have no match, or one at
 * which the rest happens to hold. Cost: a join of the part, and one on a single cut.
 */
public enum WeakerJoinRule implements Rule<SymbolicGoal> {
  /** Before the whole is joined, without the totals on which that would spend its steps. */
  FIRST,
  /** Once that has failed, without all that has nothing to do with the pair. */
  OTHERWISE;

  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    JoinQuery query = context.asJoin(goal.predicate()).orElse(null);
    if (goal.modality() != Modality.POSSIBLY || query == null) {
      return Optional.empty();
    }
    List<Expr> conjuncts =
        goal.predicate() instanceof Expr.And and && this == OTHERWISE ? and.operands() : List.of();
    for (Expr conjunct : conjuncts) {
      Optional<Conclusion> conclusion =
          JoinQuery.of(conjunct, context.trace()).flatMap(it -> settle(query, it, context));
      if (conclusion.isPresent()) {
        return conclusion;
      }
    }
    return query.withoutTotals(this == OTHERWISE).flatMap(it -> settle(query, it, context));
  }

  private static Optional<Conclusion> settle(
      JoinQuery query, JoinQuery weaker, PlanningContext context) {
    if (!weaker.isAboutPairs()) {
      return Optional.empty();
    }
    PlanningContext nested = context.nested(context.stepsOfPasses(EngineLimits.JOIN_PASSES));
    Conclusion conclusion =
        nested.solve(new JoinGoal(Modality.POSSIBLY, weaker, context.wholeRun()));
    if (conclusion instanceof Conclusion.Witness(int[] cut, _)
        && nested.joins().solve(query, cut, cut, nested.meter())
            instanceof JoinResult.Match match) {
      return Optional.of(new Conclusion.Witness(cut, match.tuple()));
    }
    return Optional.of(conclusion).filter(Conclusion.Refuted.class::isInstance);
  }
}
