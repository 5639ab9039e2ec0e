package io.cutcheck.query;

import java.util.Optional;
import java.util.Set;

/**
 * What the parser has seen that the syntax tree does not show. Both {@code timed} and {@code
 * default=} are written in older forms, so that no evaluator needs to know of them.
 *
 * @param timed the places of the boolean literals that stand for {@code timed}
 * @param minWithoutDefault the first {@code min} over the past that does not say what it is over
 *     nothing, which makes the query invalid
 * @param additions what the run must be given before the query is asked
 */
public record QueryMarks(Set<Span> timed, Optional<Span> minWithoutDefault, Additions additions) {
  static final String TIMED = "timed";

  QueryMarks with(Additions more) {
    return new QueryMarks(timed, minWithoutDefault, more);
  }

  /** The expression in which each {@code timed} has this value. */
  Expr withTimed(Expr expr, boolean value) {
    return expr instanceof Expr.BooleanLiteral && timed.contains(expr.span())
        ? new Expr.BooleanLiteral(value, expr.span())
        : expr.mapChildren(child -> withTimed(child, value));
  }
}
