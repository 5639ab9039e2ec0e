package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Comparison;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import java.util.List;
import java.util.Optional;

/**
 * The greatest or least value in flight, ordered against a number, as a question about single
 * messages. That costs one term, where the extreme itself costs one for each different value.
 */
final class InFlightExtremes {
  private InFlightExtremes() {}

  /** Empty if the comparison has some other shape. */
  static Optional<Expr> rewritten(Comparison comparison) {
    boolean onLeft = comparison.right() instanceof Expr.IntegerLiteral;
    Relation relation = comparison.relation();
    // The filter is written twice, which must not double again at each level of nesting.
    if (!((onLeft ? comparison.left() : comparison.right()) instanceof Aggregate extreme
            && (onLeft ? comparison.right() : comparison.left()) instanceof Expr.IntegerLiteral)
        || !ExpressionTranslator.isInFlight(extreme.domain())
        || extreme.filter().filter(OuterReads::hasAggregate).isPresent()
        || extreme.fold() != Fold.MAX && extreme.fold() != Fold.MIN
        || relation == Relation.EQUAL
        || relation == Relation.NOT_EQUAL) {
      return Optional.empty();
    }
    Span span = comparison.span();
    boolean high = onLeft == (relation == Relation.GREATER || relation == Relation.AT_LEAST);
    Expr each = with(comparison, onLeft, extreme.body());
    Expr ifNone = with(comparison, onLeft, new Expr.IntegerLiteral(0, span));
    Expr some = over(extreme, Fold.ANY, new Expr.BooleanLiteral(true, span));
    Expr none = new Expr.Not(some, span);
    return Optional.of(
        high == (extreme.fold() == Fold.MAX)
            ? new Expr.Or(
                List.of(new Expr.And(List.of(ifNone, none), span), over(extreme, Fold.ANY, each)),
                span)
            : new Expr.And(
                List.of(new Expr.Or(List.of(ifNone, some), span), over(extreme, Fold.ALL, each)),
                span));
  }

  private static Expr with(Comparison comparison, boolean onLeft, Expr value) {
    return new Comparison(
        comparison.relation(),
        onLeft ? value : comparison.left(),
        onLeft ? comparison.right() : value,
        comparison.span());
  }

  private static Expr over(Aggregate extreme, Fold fold, Expr body) {
    return new Aggregate(fold, body, extreme.domain(), extreme.filter(), extreme.span());
  }
}
