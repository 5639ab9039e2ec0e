package io.cutcheck.detect.bind;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A predicate with at most two nested process names, which is true wherever the original is. Three
 * are too many to write out for a large run, but the outer two often rule it out alone: "two
 * holders, and a third process that..." is never true if there are never two holders. Each
 * condition that needs a deeper name is taken to come out in the predicate's favour.
 */
public final class Shallow {
  private static final int MOST_NAMES = 2;

  /**
   * @param weaker whether the result must follow from the expression, or else imply it
   * @param names how many process names the enclosing aggregates bind
   * @param dropped those of them whose aggregates are gone
   */
  private record Place(boolean weaker, int names, List<String> dropped) {
    Place opposite() {
      return new Place(!weaker, names, dropped);
    }
  }

  private Shallow() {}

  /** Empty if the predicate is shallow already. */
  public static Optional<Expr> of(Expr predicate) {
    return depth(predicate) > MOST_NAMES
        ? Optional.of(relax(predicate, new Place(true, 0, List.of())))
        : Optional.empty();
  }

  private static Expr relax(Expr expr, Place place) {
    if (place.names + depth(expr) <= MOST_NAMES
        || depth(expr) == 0 && !reads(expr, place.dropped)) {
      return expr;
    }
    return switch (expr) {
      case Expr.Not(Expr operand, Span span) ->
          new Expr.Not(relax(operand, place.opposite()), span);
      case Expr.And(List<Expr> operands, Span span) -> new Expr.And(each(operands, place), span);
      case Expr.Or(List<Expr> operands, Span span) -> new Expr.Or(each(operands, place), span);
      case Aggregate aggregate when !namesOf(aggregate).isEmpty() -> quantifier(aggregate, place);
      default -> new Expr.BooleanLiteral(place.weaker, expr.span());
    };
  }

  private static List<Expr> each(List<Expr> operands, Place place) {
    return operands.stream().map(operand -> relax(operand, place)).toList();
  }

  /** Only {@code any} and {@code all} are conditions. */
  private static Expr quantifier(Aggregate aggregate, Place place) {
    boolean any = aggregate.fold() == Expr.Fold.ANY;
    Span span = aggregate.span();
    int names = place.names + namesOf(aggregate).size();
    boolean stays = names <= MOST_NAMES;
    if (!stays && any != place.weaker) {
      return new Expr.BooleanLiteral(place.weaker, span); // it may range over nothing
    }
    List<String> dropped = new ArrayList<>(place.dropped);
    dropped.addAll(stays ? List.of() : namesOf(aggregate));
    Place inside = new Place(place.weaker, names, dropped);
    Expr body = relax(aggregate.body(), inside);
    Optional<Expr> filter =
        aggregate.filter().map(it -> relax(it, any ? inside : inside.opposite()));
    if (stays) {
      return new Aggregate(aggregate.fold(), body, aggregate.domain(), filter, span);
    }
    Expr selected = filter.orElse(new Expr.BooleanLiteral(true, span));
    return any
        ? new Expr.And(List.of(selected, body), span)
        : new Expr.Or(List.of(new Expr.Not(selected, span), body), span);
  }

  private static int depth(Expr expr) {
    return (expr instanceof Aggregate aggregate ? namesOf(aggregate).size() : 0)
        + expr.children().stream().mapToInt(Shallow::depth).max().orElse(0);
  }

  private static List<String> namesOf(Aggregate aggregate) {
    return switch (aggregate.domain()) {
      case Expr.Domain.Processes processes -> List.of(processes.name());
      case Expr.Domain.ProcessPairs pairs -> List.of(pairs.first(), pairs.second());
      case Expr.Domain.MessageSet _ -> List.of();
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private static boolean reads(Expr expr, List<String> names) {
    return switch (expr) {
      case Expr.VariableOf(Expr.StateRef.Bound(String name), _, _) -> names.contains(name);
      case Expr.NameOf(Expr.StateRef.Bound(String name), _) -> names.contains(name);
      default -> expr.children().stream().anyMatch(child -> reads(child, names));
    };
  }
}
