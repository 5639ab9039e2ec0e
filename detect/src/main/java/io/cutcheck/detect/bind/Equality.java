package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;

/** A condition {@code side == other}, which lets an aggregate look its members up. */
record Equality(Expr side, Expr other) {
  /** A member matters to the aggregate only if it meets an equality of each of these lists. */
  static List<List<Equality>> demandedBy(Expr.Aggregate aggregate) {
    List<List<Equality>> found = new ArrayList<>();
    aggregate.filter().ifPresent(filter -> collect(filter, true, found));
    Expr.Fold fold = aggregate.fold();
    if (fold == Expr.Fold.ANY || fold == Expr.Fold.COUNT || fold == Expr.Fold.ALL) {
      collect(aggregate.body(), fold != Expr.Fold.ALL, found);
    } else if (fold == Expr.Fold.SUM
        && aggregate.body() instanceof Expr.Conditional choice
        && choice.otherwise() instanceof Expr.IntegerLiteral(long value, _)
        && value == 0) {
      collect(choice.condition(), true, found);
    }
    return found;
  }

  Equality exchanged() {
    return new Equality(other, side);
  }

  private static void collect(Expr condition, boolean truth, List<List<Equality>> found) {
    if (condition instanceof Expr.Not not) {
      collect(not.operand(), !truth, found);
    } else if (truth ? condition instanceof Expr.And : condition instanceof Expr.Or) {
      condition.children().forEach(operand -> collect(operand, truth, found));
    } else {
      boolean several = condition instanceof Expr.And || condition instanceof Expr.Or;
      List<Equality> choices = new ArrayList<>();
      for (Expr choice : several ? condition.children() : List.of(condition)) {
        if (!(choice instanceof Expr.Comparison(Relation relation, Expr left, Expr right, _))
            || relation != (truth ? Relation.EQUAL : Relation.NOT_EQUAL)) {
          return;
        }
        choices.add(new Equality(left, right));
      }
      found.add(choices);
    }
  }
}
