package io.cutcheck.detect.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import java.util.Collection;

/** Predicates without graphs that bound one with them, from above or from below. */
final class GraphBounds {
  private GraphBounds() {}

  /** Puts a truth value in the place of the graphs with these spans. */
  static Expr assuming(Expr expr, Collection<Span> graphs, boolean value) {
    return expr instanceof Tabular.Graph && graphs.contains(expr.span())
        ? new Expr.BooleanLiteral(value, expr.span())
        : expr.mapChildren(child -> assuming(child, graphs, value));
  }

  /**
   * With {@code upper}, a condition that is true wherever this one is; otherwise one that is true
   * only there. Each smallest part that has a graph becomes a constant.
   */
  static Expr bound(Expr condition, boolean upper) {
    return switch (condition) {
      case Expr _ when !condition.hasTabularForm() -> condition;
      case Expr.Not it -> new Expr.Not(bound(it.operand(), !upper), it.span());
      case Expr.And _, Expr.Or _ -> condition.mapChildren(operand -> bound(operand, upper));
      case Expr.Aggregate it -> {
        boolean selectsMore = upper == (it.fold() == Expr.Fold.ANY);
        yield new Expr.Aggregate(
            it.fold(),
            bound(it.body(), upper),
            it.clauses().stream()
                .map(
                    clause ->
                        new Expr.Clause(
                            clause.domain(),
                            clause.filter().map(filter -> bound(filter, selectsMore))))
                .toList(),
            it.span());
      }
      default -> new Expr.BooleanLiteral(upper, condition.span());
    };
  }
}
