package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.bind.FreeNames;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Span;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A predicate with at most two nested process names, which is true wherever the original is. Three
 * are too many to write out for a large run, but the outer two often rule it out alone: "two
 * holders, and a third process that..." is never true if there are never two holders. Each
 * condition that needs a deeper name is assumed to come out in the predicate's favour.
 */
final class RelaxedPredicate {
  private static final int MOST_NAMES = 2;

  /**
   * @param weaker whether the result must follow from the expression, or else imply it
   * @param names how many process names the enclosing aggregates bind
   * @param unbound those of them whose aggregates are gone
   */
  private record Place(boolean weaker, int names, List<String> unbound) {
    Place opposite() {
      return new Place(!weaker, names, unbound);
    }
  }

  private final List<Span> assumed = new ArrayList<>();
  private final List<Span> dropped = new ArrayList<>();
  private final Expr predicate;

  RelaxedPredicate(Expr original) {
    predicate = relax(original, new Place(true, 0, List.of()));
  }

  static boolean isDeep(Expr predicate) {
    return depth(predicate) > MOST_NAMES;
  }

  Expr predicate() {
    return predicate;
  }

  /** The original's refutation, from the relaxed predicate's. */
  Derivation step(Derivation rest) {
    return new Derivation.Relaxation(assumed, dropped, rest);
  }

  private Expr relax(Expr expr, Place place) {
    if (place.names + depth(expr) <= MOST_NAMES
        || depth(expr) == 0 && !reads(expr, place.unbound)) {
      return expr;
    }
    return switch (expr) {
      case Expr.Not _ -> expr.mapChildren(operand -> relax(operand, place.opposite()));
      case Expr.And _, Expr.Or _ -> expr.mapChildren(operand -> relax(operand, place));
      case Expr.Aggregate aggregate
          when aggregate.clauses().size() == 1 && !processNames(aggregate).isEmpty() ->
          quantifier(aggregate, place);
      default -> assume(expr, place);
    };
  }

  private Expr assume(Expr condition, Place place) {
    assumed.add(condition.span());
    return new Expr.BooleanLiteral(place.weaker, condition.span());
  }

  /** Only {@code any} and {@code all} are conditions. */
  private Expr quantifier(Expr.Aggregate aggregate, Place place) {
    boolean any = aggregate.fold() == Expr.Fold.ANY;
    Span span = aggregate.span();
    int names = place.names + processNames(aggregate).size();
    boolean stays = names <= MOST_NAMES;
    if (!stays && any != place.weaker) {
      return assume(aggregate, place); // it may range over nothing
    }
    List<String> unbound = new ArrayList<>(place.unbound);
    unbound.addAll(stays ? List.of() : processNames(aggregate));
    Place inside = new Place(place.weaker, names, unbound);
    Expr.Clause clause = aggregate.clauses().getFirst();
    Expr body = relax(aggregate.body(), inside);
    Optional<Expr> filter = clause.filter().map(it -> relax(it, any ? inside : inside.opposite()));
    if (stays) {
      List<Expr.Clause> clauses = List.of(new Expr.Clause(clause.domain(), filter));
      return new Expr.Aggregate(aggregate.fold(), body, clauses, span);
    }
    dropped.add(span);
    Expr selected = filter.orElse(new Expr.BooleanLiteral(true, span));
    return any
        ? new Expr.And(List.of(selected, body), span)
        : new Expr.Or(List.of(new Expr.Not(selected, span), body), span);
  }

  private static int depth(Expr expr) {
    return (expr instanceof Expr.Aggregate aggregate ? processNames(aggregate).size() : 0)
        + expr.children().stream().mapToInt(RelaxedPredicate::depth).max().orElse(0);
  }

  private static List<String> processNames(Expr.Aggregate aggregate) {
    return aggregate.clauses().stream()
        .map(Expr.Clause::domain)
        .filter(it -> it instanceof Expr.Domain.Processes || it instanceof Expr.Domain.ProcessPairs)
        .flatMap(domain -> domain.names().stream())
        .toList();
  }

  private static boolean reads(Expr expr, List<String> names) {
    return names.stream().anyMatch(name -> FreeNames.mention(expr, name));
  }
}
