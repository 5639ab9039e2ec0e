package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;

/** A conjunct {@code side == other} that a member must meet in order to matter to an aggregate. */
record Equality(Expr side, Expr other) {
  /** Each is listed both ways round. */
  static List<Equality> demandedBy(Expr.Aggregate aggregate) {
    List<Equality> found = new ArrayList<>();
    aggregate.filter().ifPresent(filter -> collect(filter, found));
    if (aggregate.fold() == Expr.Fold.ANY || aggregate.fold() == Expr.Fold.COUNT) {
      collect(aggregate.body(), found);
    }
    return found;
  }

  private static void collect(Expr condition, List<Equality> found) {
    if (condition instanceof Expr.And and) {
      and.operands().forEach(operand -> collect(operand, found));
    } else if (condition instanceof Expr.Comparison(Relation relation, Expr left, Expr right, _)
        && relation == Relation.EQUAL) {
      found.add(new Equality(left, right));
      found.add(new Equality(right, left));
    }
  }
}
