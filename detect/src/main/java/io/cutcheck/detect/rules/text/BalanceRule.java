package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.join.JoinQuery;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.detect.rules.laws.WrittenGoal;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A law for each key looks like a join, but a join would try all states of the key's holders
 * against each other. So a predicate with a <em>balance</em> is first written out for induction,
 * and stays so only if that simplifies it. That is a comparison of a total over messages or keys
 * with something else that changes.
 */
public final class BalanceRule implements Rule<SymbolicGoal> {
  @Override
  public Optional<Conclusion> apply(SymbolicGoal goal, PlanningContext context) {
    if (!hasBalance(goal.predicate())
        || context.asJoin(goal.predicate()).filter(JoinQuery::suitsJoin).isEmpty()) {
      return Optional.empty();
    }
    PlanningContext nested = context.nested(context.stepsOfPasses(EngineLimits.BALANCE_PASSES));
    try {
      Formula bound = WriteOutRule.bind(goal, nested);
      Conclusion conclusion =
          nested.solve(
              new WrittenGoal(
                  goal.modality(),
                  goal.order(),
                  bound,
                  rest ->
                      rest == bound && !hasCancelled(bound)
                          ? Conclusion.open(goal.order(), rest, "it is no law")
                          : WriteOutRule.byOtherRules(goal, rest, nested)));
      return Optional.of(conclusion).filter(it -> !(it instanceof Conclusion.Open));
    } catch (MemoryLimit.Exceeded _) {
      return Optional.empty();
    }
  }

  /** Writing it out may itself leave only conditions on single processes, or none. */
  private static boolean hasCancelled(Formula bound) {
    return Lists.all(
        FormulaFactory.disjuncts(bound),
        it -> it instanceof Formula.Local || it instanceof Formula.Truth);
  }

  /** Not for each message, event or pair, or only at the end: joins are better at those. */
  private static boolean hasBalance(Expr expr) {
    return switch (expr) {
      case Expr.Comparison _, Expr.InList _, Expr.Arithmetic _ when isBalance(expr) -> true;
      case Expr.Aggregate it
          when !ranges(
              it, Domain.Processes.class, Domain.AllKeys.class, Domain.PresentKeys.class) ->
          false;
      case Expr.And and when Lists.any(and.operands(), Expr.Ended.class::isInstance) -> false;
      default -> Lists.any(expr.children(), BalanceRule::hasBalance);
    };
  }

  private static boolean ranges(Expr.Aggregate aggregate, Class<?>... kinds) {
    return Lists.all(aggregate.clauses(), it -> List.of(kinds).contains(it.domain().getClass()));
  }

  private static boolean isBalance(Expr comparison) {
    List<Expr> amounts = amountsIn(comparison).toList();
    return amounts.size() > 1 && Lists.any(amounts, BalanceRule::isTotal);
  }

  /** The aggregates and the reads of states that an arithmetical expression combines. */
  private static Stream<Expr> amountsIn(Expr expr) {
    return expr instanceof Expr.Aggregate || !expr.states().isEmpty()
        ? Stream.of(expr)
        : expr.children().stream().flatMap(BalanceRule::amountsIn);
  }

  private static boolean isTotal(Expr amount) {
    return amount instanceof Expr.Aggregate it
        && (it.fold() == Expr.Fold.SUM || it.fold() == Expr.Fold.COUNT)
        && (!ranges(it, Domain.Processes.class, Domain.ProcessPairs.class)
            || amountsIn(it.body()).anyMatch(BalanceRule::isTotal));
  }
}
