package io.cutcheck.verify.join;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Question;

/** A predicate that fits the run, under a bound on skew that the run allows. */
public record CheckedPredicate(Expr expr, ClockSkew skew) {
  public static CheckedPredicate of(Question question) {
    return new CheckedPredicate(question.query().predicate(), question.skew());
  }

  public CheckedPredicate negated() {
    return new CheckedPredicate(new Expr.Not(expr, expr.span()), skew);
  }
}
