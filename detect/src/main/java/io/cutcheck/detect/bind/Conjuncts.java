package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.List;

/** Splits conditions into the parts that must all be true. */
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
    }
    return found;
  }

  private static void collect(Expr condition, List<Expr> found) {
    if (condition instanceof Expr.And and) {
      and.operands().forEach(operand -> collect(operand, found));
    } else {
      found.add(condition);
    }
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
