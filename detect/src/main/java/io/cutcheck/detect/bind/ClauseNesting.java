package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Span;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Rewrites each aggregate with several names as nested aggregates with one: {@code count(x for a
 * for b)} becomes {@code sum(count(x for b) for a)}.
 */
final class ClauseNesting {
  private ClauseNesting() {}

  static Expr of(Expr expr) {
    Expr inside = expr.mapChildren(ClauseNesting::of);
    return inside instanceof Aggregate(Fold fold, Expr body, List<Clause> clauses, Span span)
        ? nested(fold, body, clauses.stream().flatMap(ClauseNesting::withoutPairs).toList(), span)
        : inside;
  }

  /** Pairs are two clauses over the same processes, which differ. */
  private static Stream<Clause> withoutPairs(Clause clause) {
    if (!(clause.domain()
        instanceof Domain.ProcessPairs(String first, String second, Glob glob, Span span))) {
      return Stream.of(clause);
    }
    Expr differ =
        new Expr.SameState(new StateRef.Bound(first), new StateRef.Bound(second), true, span);
    Expr filter =
        clause.filter().<Expr>map(it -> new Expr.And(List.of(differ, it), span)).orElse(differ);
    return Stream.of(
        new Clause(new Domain.Processes(first, glob, span), Optional.empty()),
        new Clause(new Domain.Processes(second, glob, span), Optional.of(filter)));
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
