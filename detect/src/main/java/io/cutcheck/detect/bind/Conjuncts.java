package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.List;

/** Splits conditions into the parts that must all be true, however their negations are spelt. */
final class Conjuncts {
  private Conjuncts() {}

  /**
   * What a member must satisfy in order to change an aggregate that has one clause and is no "all".
   */
  static List<Expr> requiredBy(Expr.Aggregate aggregate) {
    List<Expr> found = new ArrayList<>();
    aggregate.filter().ifPresent(filter -> collect(filter, found));
    Expr body = aggregate.body();
    if (aggregate.fold() == Fold.ANY || aggregate.fold() == Fold.COUNT) {
      collect(body, found);

    } else if (aggregate.fold() == Fold.SUM
        && body instanceof Expr.Conditional(Expr condition, _, Expr.IntegerLiteral otherwise, _)
        && otherwise.value() == 0) {
      collect(condition, found);
    }
    return found;
  }

  private static void collect(Expr condition, List<Expr> found) {
    switch (condition) {
      case Expr.And and -> and.operands().forEach(operand -> collect(operand, found));
      case Expr.Not(Expr.Not inner, _) -> collect(inner.operand(), found);
      case Expr.Not(Expr.Or or, _) -> collect(negation(or), found);
      case Expr.Not not -> found.add(negation(not.operand()));
      default -> found.add(condition);
    }
  }

  /** The opposite condition, with the {@code not} moved inwards where it can be. */
  static Expr negation(Expr condition) {
    return switch (condition) {
      case Expr.Not not -> not.operand();
      case Expr.And and -> new Expr.Or(negations(and.operands()), and.span());
      case Expr.Or or -> new Expr.And(negations(or.operands()), or.span());
      case Expr.Comparison it ->
          new Expr.Comparison(it.relation().opposite(), it.left(), it.right(), it.span());
      case Expr.HasKey it -> new Expr.HasKey(it.map(), it.key(), !it.negated(), it.span());
      case Expr.Aggregate it when it.fold() == Fold.ALL ->
          new Expr.Aggregate(Fold.ANY, negation(it.body()), it.clauses(), it.span());
      default -> new Expr.Not(condition, condition.span());
    };
  }

  private static List<Expr> negations(List<Expr> conditions) {
    return conditions.stream().map(Conjuncts::negation).toList();
  }

  /** The condition that all of these hold. */
  static Expr all(List<Expr> conditions, Span span) {
    return switch (conditions.size()) {
      case 0 -> new Expr.BooleanLiteral(true, span);
      case 1 -> conditions.getFirst();
      default -> new Expr.And(List.copyOf(conditions), span);
    };
  }
}
