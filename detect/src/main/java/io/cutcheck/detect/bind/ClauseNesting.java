package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Span;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites each aggregate with several clauses as nested aggregates with one: {@code count(x for a
 * for b)} becomes {@code sum(count(x for b) for a)}.
 */
public final class ClauseNesting {
  private ClauseNesting() {}

  public static Expr of(Expr expr) {
    Expr inside = expr.mapChildren(ClauseNesting::of);
    return inside instanceof Aggregate(Fold fold, Expr body, List<Clause> clauses, Span span)
        ? nested(fold, body, clauses, span)
        : inside;
  }

  private static Expr nested(Fold fold, Expr body, List<Clause> clauses, Span span) {
    if (clauses.size() == 1) {
      return new Aggregate(fold, body, clauses, span);
    }
    Clause first = clauses.getFirst();
    List<Clause> rest = clauses.subList(1, clauses.size());
    Optional<Expr> filter = first.filter();
    if (fold == Fold.MIN || fold == Fold.MAX) {
      // An inner extreme over nothing is 0, which must not take part in the outer one.
      Expr some = nested(Fold.ANY, new Expr.BooleanLiteral(true, span), rest, span);
      filter =
          Optional.of(filter.<Expr>map(it -> new Expr.And(List.of(it, some), span)).orElse(some));
    }
    Fold outer = fold == Fold.COUNT ? Fold.SUM : fold;
    return new Aggregate(outer, nested(fold, body, rest, span), first.domain(), filter, span);
  }
}
