package io.cutcheck.detect.normal;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.Span;
import io.cutcheck.query.UnboundNames;
import java.util.List;
import java.util.Optional;

/** Builds sums, counts, minima and maxima. */
final class Folds {
  private Folds() {}

  /** A sum of sums is one sum, a conditional with 0 is a filter, and a sum of ones is a count. */
  static Expr sum(Comprehension given, Expr body) {
    Comprehension members = given.narrowed();
    if (Lists.any(
        members.conditions(), it -> it instanceof Expr.BooleanLiteral test && !test.value())) {
      return new Expr.IntegerLiteral(0, members.span());
    }
    return switch (body) {
      case Expr.Conditional it when is(it.otherwise(), 0) ->
          sum(members.where(it.condition()), it.then());
      case Expr.Conditional it when is(it.then(), 0) ->
          sum(members.where(Connectives.not(it.condition())), it.otherwise());
      case Aggregate it when isTotal(it) -> sum(members.around(Comprehension.of(it)), addendOf(it));
      default -> is(body, 1) ? members.counted(Fold.COUNT) : members.folded(Fold.SUM, body);
    };
  }

  /** Counts whole maps by their sizes. This comes last, since a size merges with nothing. */
  static Expr withSizes(Expr normal) {
    Expr inside = normal.mapChildren(Folds::withSizes);
    return inside instanceof Aggregate it
            && it.fold() == Fold.COUNT
            && it.clauses().getLast().domain() instanceof Domain.PresentKeys
        ? count(Comprehension.of(it))
        : inside;
  }

  private static Expr count(Comprehension members) {
    if (members.domains().getLast() instanceof Domain.PresentKeys keys
        && members.conditions().stream()
            .noneMatch(it -> UnboundNames.of(it).contains(keys.name()))) {
      Expr size = new Expr.MapSize(keys.map(), members.span());
      if (members.domains().size() > 1) {
        return members.replacing(keys).folded(Fold.SUM, size);
      } else if (members.conditions().isEmpty()) {
        return size;
      }
    }
    return members.counted(Fold.COUNT);
  }

  static Expr extreme(boolean greatest, Comprehension members, Expr body) {
    if (body instanceof Expr.Negate it) {
      return new Expr.Negate(extreme(!greatest, members, it.operand()), members.span());
    }
    if (body instanceof Expr.IntegerLiteral) {
      return Connectives.choice(
          Quantifiers.any(members),
          body,
          new Expr.IntegerLiteral(0, members.span()),
          members.span());
    }
    if (greatest
        && body instanceof Expr.Conditional it
        && is(it.then(), 1)
        && is(it.otherwise(), 0)) {
      return new Expr.Conditional(
          Quantifiers.any(members.where(it.condition())),
          it.then(),
          it.otherwise(),
          members.span());
    }
    return members.narrowed().folded(greatest ? Fold.MAX : Fold.MIN, body);
  }

  /** One total less another, as a total over the other members, if it has all of the second's. */
  static Optional<Expr> difference(Expr whole, Expr part) {
    if (!(whole instanceof Aggregate all
        && isTotal(all)
        && part instanceof Aggregate some
        && isTotal(some))) {
      return Optional.empty();
    }
    Comprehension members = Comprehension.of(all);
    for (Domain domain : members.domains()) {
      if (domain instanceof Domain.MessageSet(String name, MessageStage stage, Span span)
          && stage == MessageStage.SENT) {
        Comprehension received =
            members.replacing(domain, new Domain.MessageSet(name, MessageStage.RECEIVED, span));
        if (furtherConditions(received, addendOf(all), some).filter(List::isEmpty).isPresent()) {
          return Optional.of(
              sum(
                  members.replacing(
                      domain, new Domain.MessageSet(name, MessageStage.IN_FLIGHT, span)),
                  addendOf(all)));
        }
      }
    }
    return furtherConditions(members, addendOf(all), some)
        .map(
            it ->
                sum(
                    members.where(Connectives.not(Connectives.and(it, all.span()))),
                    addendOf(all)));
  }

  /** What a total asks beyond these members' conditions, if it is otherwise the sum over them. */
  private static Optional<List<Expr>> furtherConditions(
      Comprehension members, Expr addend, Aggregate total) {
    Comprehension others = Comprehension.of(total);
    boolean addAlike =
        Renaming.shape(members.only(List.of()).folded(Fold.SUM, addend))
            .equals(Renaming.shape(others.only(List.of()).folded(Fold.SUM, addendOf(total))));
    return members
        .aligned(others)
        .filter(it -> addAlike && members.beyond(it).isEmpty())
        .map(it -> it.beyond(members));
  }

  private static boolean isTotal(Aggregate aggregate) {
    return aggregate.fold() == Fold.SUM || aggregate.fold() == Fold.COUNT;
  }

  private static Expr addendOf(Aggregate total) {
    return total.fold() == Fold.COUNT ? new Expr.IntegerLiteral(1, total.span()) : total.body();
  }

  private static boolean is(Expr expr, long value) {
    return expr instanceof Expr.IntegerLiteral it && it.value() == value;
  }
}
