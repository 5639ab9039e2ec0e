package io.cutcheck.check.diagnosis;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One way to ask for less than a predicate does: one of the parts that it needs is let off by some
 * slack. A comparison may miss by that much, an {@code all} may have so many exceptions, and any
 * other part is left out.
 */
record Loosening(Expr predicate, Expr part) {
  private static final int MOST_PARTS = 6;

  /** Those that can be loosened by degrees come first, since they tell more. */
  static List<Loosening> of(Expr predicate) {
    return partsOf(predicate)
        .map(part -> new Loosening(predicate, part))
        .sorted(Comparator.comparing(it -> !it.hasDegrees()))
        .limit(MOST_PARTS)
        .toList();
  }

  private static Stream<Expr> partsOf(Expr expr) {
    return isConnective(expr)
        ? expr.children().stream().flatMap(Loosening::partsOf)
        : Stream.of(expr);
  }

  private static boolean isConnective(Expr expr) {
    return expr instanceof Expr.And
        || expr instanceof Expr.Or
        || expr instanceof Expr.Aggregate it && it.fold() == Expr.Fold.ANY;
  }

  boolean hasDegrees() {
    return isAll()
        || part instanceof Expr.Comparison it
            && it.relation() != Relation.NOT_EQUAL
            && (it.relation() != Relation.EQUAL
                || it.children().stream().anyMatch(Loosening::isPlainlyInteger));
  }

  /** Whether there are other parts, and the loosened predicate needs them all. */
  boolean leavesTheRestTrue() {
    return part != predicate && !offersAChoice(predicate);
  }

  private static boolean offersAChoice(Expr expr) {
    return expr instanceof Expr.Or
        || isConnective(expr) && expr.children().stream().anyMatch(Loosening::offersAChoice);
  }

  private boolean isAll() {
    return part instanceof Expr.Aggregate it && it.fold() == Expr.Fold.ALL;
  }

  private static boolean isPlainlyInteger(Expr expr) {
    return expr instanceof Expr.IntegerLiteral
        || expr instanceof Expr.Arithmetic
        || expr instanceof Expr.Aggregate it
            && it.fold() != Expr.Fold.ANY
            && it.fold() != Expr.Fold.ALL;
  }

  /** The predicate with the part let off by this slack, from 1. */
  Expr by(long slack) {
    return replaced(predicate, loosened(slack));
  }

  /** A predicate whose reason, at a cut that needs this slack, names what falls short. */
  Expr shortfall(long slack) {
    Expr falsePart = new Expr.Not(part, part.span());
    return replaced(predicate, hasDegrees() && !isAll() ? loosened(slack) : falsePart);
  }

  /** How far the part is from true, as the end of a sentence. */
  String inWords(long slack) {
    if (isAll()) {
      return slack == 1 ? "has one exception" : "has " + slack + " exceptions";
    }
    return hasDegrees() ? "misses by " + slack : "is false";
  }

  private Expr loosened(long slack) {
    Span span = part.span();
    Expr amount = new Expr.IntegerLiteral(slack, span);
    if (!hasDegrees()) {
      return new Expr.BooleanLiteral(true, span);
    }
    if (part instanceof Expr.Aggregate all) {
      Expr exceptions =
          new Expr.Aggregate(Expr.Fold.COUNT, new Expr.Not(all.body(), span), all.clauses(), span);
      return new Expr.Comparison(Relation.AT_MOST, exceptions, amount, span);
    }
    Expr.Comparison comparison = (Expr.Comparison) part;
    return switch (comparison.relation()) {
      case LESS, AT_MOST -> shifted(comparison, comparison.relation(), Expr.Operator.ADD, amount);
      case GREATER, AT_LEAST ->
          shifted(comparison, comparison.relation(), Expr.Operator.SUBTRACT, amount);
      default ->
          new Expr.And(
              List.of(
                  shifted(comparison, Relation.AT_MOST, Expr.Operator.ADD, amount),
                  shifted(comparison, Relation.AT_LEAST, Expr.Operator.SUBTRACT, amount)),
              span);
    };
  }

  private static Expr shifted(
      Expr.Comparison comparison, Relation relation, Expr.Operator operator, Expr amount) {
    Expr right =
        new Expr.Arithmetic(operator, comparison.right(), amount, comparison.right().span());
    return new Expr.Comparison(relation, comparison.left(), right, comparison.span());
  }

  private Expr replaced(Expr expr, Expr replacement) {
    return expr == part
        ? replacement
        : isConnective(expr) ? expr.mapChildren(child -> replaced(child, replacement)) : expr;
  }
}
