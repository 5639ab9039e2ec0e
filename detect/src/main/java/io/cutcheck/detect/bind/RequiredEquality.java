package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A condition {@code side == other}, which lets an aggregate look its members up. */
record RequiredEquality(Expr side, Expr other) {
  /** A member matters to the aggregate only if it meets an equality of each of these lists. */
  static List<List<RequiredEquality>> demandedBy(Expr.Aggregate aggregate) {
    List<List<RequiredEquality>> found = new ArrayList<>();
    for (Expr conjunct : Conjuncts.requiredBy(aggregate)) {
      List<Expr> choices = conjunct instanceof Expr.Or ? conjunct.children() : List.of(conjunct);
      List<RequiredEquality> equalities = new ArrayList<>();
      for (Expr choice : choices) {
        if (choice instanceof Expr.Comparison(Relation relation, Expr left, Expr right, _)
            && relation == Relation.EQUAL) {
          equalities.add(new RequiredEquality(left, right));
        }
      }
      if (equalities.size() == choices.size()) {
        found.add(equalities);
      }
    }
    return found;
  }

  /** One that every member must meet, with a usable side, and another that all members share. */
  static Optional<RequiredEquality> forLookup(Expr.Aggregate aggregate, Predicate<Expr> usable) {
    String member = aggregate.domain().names().getFirst();
    return demandedBy(aggregate).stream()
        .filter(choices -> choices.size() == 1)
        .flatMap(choices -> Stream.of(choices.getFirst(), choices.getFirst().exchanged()))
        .filter(
            equality ->
                usable.test(equality.side)
                    && !OuterReads.hasAggregate(equality.other)
                    && !FreeNames.mention(equality.other, member))
        .findFirst();
  }

  RequiredEquality exchanged() {
    return new RequiredEquality(other, side);
  }
}
