package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import java.util.List;

/**
 * The variables that an expression reads of states which are bound outside it. The language has no
 * "group by", so "in each zone" is written as an aggregate for each process, of those with the same
 * zone. Where all that it reads of the outer process is constant, it need be bound only once.
 */
final class OuterReads {
  private OuterReads() {}

  /** Empty if the expression has no aggregate, or uses an outer name in some other way too. */
  static List<Expr.VariableOf> of(Expr expr) {
    List<Object> users =
        hasAggregate(expr) ? FreeNames.uses(expr).map(FreeNames.Use::user).toList() : List.of();
    return users.stream().allMatch(Expr.VariableOf.class::isInstance)
        ? users.stream().map(Expr.VariableOf.class::cast).toList()
        : List.of();
  }

  static boolean hasAggregate(Expr expr) {
    return expr instanceof Expr.Aggregate
        || expr.children().stream().anyMatch(OuterReads::hasAggregate);
  }
}
