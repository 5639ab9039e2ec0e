package io.cutcheck.check.diagnosis;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;

/**
 * Finds which way {@code before} can move a predicate. A larger bound on skew adds cuts, but it
 * also makes {@code before} false of more pairs.
 */
final class BeforePolarity {
  private BeforePolarity() {}

  /** Whether some {@code before}, by becoming true, may give the expression this value. */
  static boolean mayMake(Expr expr, boolean value) {
    return switch (expr) {
      case Expr.Before _ -> value;
      case Expr.Not it -> mayMake(it.operand(), !value);
      case Expr.And _, Expr.Or _ -> expr.children().stream().anyMatch(it -> mayMake(it, value));
      case Expr.Aggregate it when it.fold() == Fold.ANY || it.fold() == Fold.ALL ->
          mayMake(it.body(), value)
              || it.clauses().stream()
                  .flatMap(clause -> clause.filter().stream())
                  .anyMatch(filter -> mayMake(filter, value == (it.fold() == Fold.ANY)));
      default -> expr.descendants().anyMatch(Expr.Before.class::isInstance);
    };
  }
}
