package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Rewrites "some process has passed this key" as "the greatest has passed it", and likewise for
 * all. {@code any(p.applied > r for p in procs)} has a condition for each process and each {@code
 * r}; the maximum is bound once, and each {@code r} only compares with it.
 */
final class SharedWatermarks {
  private SharedWatermarks() {}

  /** For an {@code any} or {@code all} over single processes. Empty if there is nothing to gain. */
  static Optional<Expr> rewritten(Aggregate aggregate) {
    String name = aggregate.domain().names().getFirst();
    List<Expr> others = new ArrayList<>(Conjuncts.requiredBy(aggregate));
    Expr.Comparison passed =
        others.stream()
            .filter(it -> isThreshold(it, name))
            .map(Expr.Comparison.class::cast)
            .findFirst()
            .orElse(null);
    if (passed == null || others.stream().anyMatch(OuterReads::hasAggregate)) {
      return Optional.empty();
    }
    others.remove(passed);
    Span span = aggregate.span();
    Expr filter = Conjuncts.all(others, span);
    boolean onLeft = FreeNames.mention(passed.left(), name);
    boolean high =
        onLeft == (passed.relation() == Relation.GREATER || passed.relation() == Relation.AT_LEAST);
    Expr extreme =
        new Aggregate(
            high ? Fold.MAX : Fold.MIN,
            onLeft ? passed.left() : passed.right(),
            aggregate.domain(),
            Optional.of(filter),
            span);
    if (FreeNames.uses(extreme).findAny().isPresent() && OuterReads.of(extreme).isEmpty()) {
      return Optional.empty();
    }
    Expr some =
        new Expr.And(
            List.of(
                new Aggregate(Fold.ANY, filter, aggregate.domain(), Optional.empty(), span),
                passed.mapChildren(side -> FreeNames.mention(side, name) ? extreme : side)),
            span);
    return Optional.of(aggregate.fold() == Fold.ALL ? new Expr.Not(some, span) : some);
  }

  /** Whether the condition is an inequality between the member and an outer key. */
  private static boolean isThreshold(Expr condition, String name) {
    return condition instanceof Expr.Comparison(Relation relation, Expr left, Expr right, _)
        && relation != Relation.EQUAL
        && relation != Relation.NOT_EQUAL
        && (FreeNames.mention(left, name) && OuterReads.keyBehind(right).isPresent()
            || FreeNames.mention(right, name) && OuterReads.keyBehind(left).isPresent());
  }
}
