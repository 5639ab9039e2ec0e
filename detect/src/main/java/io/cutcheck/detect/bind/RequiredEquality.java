package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A condition {@code side == other}, which lets an aggregate look its members up. Only the side
 * depends on the member.
 */
record RequiredEquality(Expr side, Expr other) {
  /** A member matters to the aggregate only if it meets an equality of each of these lists. */
  static List<List<RequiredEquality>> demandedBy(
      Expr.Aggregate aggregate, Predicate<Expr> usableSide) {
    String member = aggregate.domain().names().getFirst();
    List<List<RequiredEquality>> found = new ArrayList<>();
    for (Expr conjunct : Conjuncts.requiredBy(aggregate)) {
      List<Expr> choices = conjunct instanceof Expr.Or ? conjunct.children() : List.of(conjunct);
      List<RequiredEquality> equalities =
          choices.stream()
              .flatMap(RequiredEquality::bothWays)
              .filter(
                  it ->
                      usableSide.test(it.side)
                          && !OuterReads.hasAggregate(it.other)
                          && !FreeNames.mention(it.other, member))
              .toList();
      if (equalities.size() == choices.size()) {
        found.add(equalities);
      }
    }
    return found;
  }

  /** One that every member must meet. */
  static Optional<RequiredEquality> forLookup(
      Expr.Aggregate aggregate, Predicate<Expr> usableSide) {
    return demandedBy(aggregate, usableSide).stream()
        .filter(choices -> choices.size() == 1)
        .map(List::getFirst)
        .findFirst();
  }

  /** The same, with a value that changes with the outer names, so that an index is used again. */
  static Optional<RequiredEquality> byValue(Expr.Aggregate aggregate, Predicate<Expr> usableSide) {
    return demandedBy(aggregate, usableSide).stream()
        .filter(choices -> choices.size() == 1)
        .map(List::getFirst)
        .filter(it -> FreeNames.uses(it.other).findAny().isPresent())
        .findFirst();
  }

  private static Stream<RequiredEquality> bothWays(Expr condition) {
    return condition instanceof Expr.Comparison(Relation relation, Expr left, Expr right, _)
            && relation == Relation.EQUAL
        ? Stream.of(new RequiredEquality(left, right), new RequiredEquality(right, left))
        : Stream.empty();
  }
}
