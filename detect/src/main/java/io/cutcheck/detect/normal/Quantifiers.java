package io.cutcheck.detect.normal;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Builds {@code any}, the only quantifier. A condition that reads none of its names moves out of
 * it, and an {@code any} that it needs joins its loops.
 */
final class Quantifiers {
  private Quantifiers() {}

  static Expr any(Comprehension given) {
    Comprehension members = given.narrowed();
    Optional<Comprehension> fewer = withoutLoopOfOne(members);
    if (fewer.isPresent()) {
      return fewer.get().domains().isEmpty()
          ? Connectives.and(fewer.get().conditions(), given.span())
          : any(fewer.get());
    }
    List<Expr> inside = Lists.filter(members.conditions(), members::isReadBy);
    List<Expr> nested = Lists.filter(inside, it -> it instanceof Aggregate);
    // The loops of two would multiply.
    if (nested.size() == 1) {
      return any(
          members
              .without(nested.getFirst())
              .around(Comprehension.of((Aggregate) nested.getFirst())));
    }
    List<Expr> parts = new ArrayList<>(members.conditions());
    parts.removeAll(inside);
    if (!inside.isEmpty() || !Lists.all(members.domains(), Quantifiers::isNeverEmpty)) {
      parts.add(members.only(inside).counted(Fold.ANY));
    }
    return Connectives.and(parts, given.span());
  }

  /** A glob that matches nothing fits no run. */
  private static boolean isNeverEmpty(Domain domain) {
    return domain instanceof Domain.Processes || domain instanceof Domain.StateHistory;
  }

  private static Optional<Comprehension> withoutLoopOfOne(Comprehension members) {
    for (Domain domain : members.domains()) {
      if (domain instanceof Domain.Processes it && it.glob().pattern().matches("[^*?]+")) {
        Map<String, StateRef> named =
            Map.of(it.name(), new StateRef.Named(it.glob().pattern(), it.span()));
        Comprehension rest = members.replacing(domain);
        return Optional.of(
            rest.domains().isEmpty()
                ? rest.only(Lists.map(rest.conditions(), test -> Renaming.substituted(test, named)))
                : Comprehension.of(
                    (Aggregate) Renaming.substituted(rest.counted(Fold.ANY), named)));
      }
    }
    return Optional.empty();
  }

  /** Two {@code not any} as one, if they differ only in two halves of a {@code !=}. */
  static Optional<Expr> neither(Expr one, Expr other) {
    if (!(one instanceof Expr.Not(Aggregate first, Span span)
        && other instanceof Expr.Not(Aggregate second, _)
        && first.fold() == Fold.ANY
        && second.fold() == Fold.ANY)) {
      return Optional.empty();
    }
    Comprehension members = Comprehension.of(first);
    return members
        .aligned(Comprehension.of(second))
        .flatMap(
            others -> {
              List<Expr> own = members.beyond(others);
              List<Expr> theirs = others.beyond(members);
              return own.size() != 1 || theirs.size() != 1
                  ? Optional.empty()
                  : Comparisons.equalityOf(
                          Connectives.not(own.getFirst()), Connectives.not(theirs.getFirst()))
                      .map(equal -> members.without(own.getFirst()).where(Connectives.not(equal)))
                      .map(either -> new Expr.Not(either.counted(Fold.ANY), span));
            });
  }
}
