package io.cutcheck.detect.normal;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Builds comparisons. What both sides share cancels, a constant goes to the right, and an aggregate
 * that only stands for a quantifier becomes one.
 */
final class Comparisons {
  private Comparisons() {}

  static Expr of(Relation relation, Expr left, Expr right, Span span) {
    if (right instanceof Expr.BooleanLiteral it) {
      return it.value() == (relation == Relation.EQUAL) ? left : Connectives.not(left);
    } else if (isLiteral(left) && !isLiteral(right)) {
      return of(mirrored(relation), right, left, span);
    } else if (right instanceof Expr.IntegerLiteral it) {
      return bounded(relation, Addends.of(left), it.value(), span);
    } else if (isComputed(left) && isComputed(right)) {
      Addends difference = Addends.of(left).plus(-1, right);
      // Anything longer might overflow on one side.
      if (difference.multiples().size() == 1
          && Math.abs(difference.multiples().getFirst().factor()) == 1) {
        return bounded(relation, difference, 0, span);
      }
    }
    return new Expr.Comparison(relation, left, right, span);
  }

  private static Expr bounded(Relation relation, Addends sum, long written, Span span) {
    long bound = Math.subtractExact(written, sum.constant());
    Addends gains = sum.signed(1);
    Addends losses = sum.signed(-1);
    if (gains.isZero()) {
      return losses.isZero()
          ? new Expr.BooleanLiteral(holds(0, relation, bound), span)
          : bounded(mirrored(relation), losses, Math.negateExact(bound), span);
    } else if (bound == 1 && (relation == Relation.LESS || relation == Relation.AT_LEAST)) {
      return bounded(
          relation == Relation.LESS ? Relation.AT_MOST : Relation.GREATER,
          sum.signed(1, -1),
          0,
          span);
    } else if (bound == -1 && (relation == Relation.GREATER || relation == Relation.AT_MOST)) {
      return bounded(
          relation == Relation.GREATER ? Relation.AT_LEAST : Relation.LESS,
          sum.signed(1, -1),
          0,
          span);
    } else if (bound == 0 && !losses.isZero()) {
      return new Expr.Comparison(relation, gains.toExpr(span), losses.toExpr(span), span);
    }
    return againstConstant(
        relation, sum.signed(1, -1).toExpr(span), new Expr.IntegerLiteral(bound, span), span);
  }

  private static Expr againstConstant(
      Relation relation, Expr value, Expr.IntegerLiteral limit, Span span) {
    long bound = limit.value();
    boolean ofZero = holds(0, relation, bound);
    // Of a value that is never negative, it then only asks whether that is 0.
    boolean testsZero = bound <= 0;
    UnaryOperator<Expr> fromNonZero =
        it ->
            Connectives.choice(
                it,
                new Expr.BooleanLiteral(holds(1, relation, bound), span),
                new Expr.BooleanLiteral(ofZero, span),
                span);
    return switch (value) {
      case Aggregate it when it.fold() == Fold.COUNT && testsZero ->
          fromNonZero.apply(Quantifiers.any(Comprehension.of(it)));
      case Expr.Abs it when testsZero ->
          fromNonZero.apply(of(Relation.NOT_EQUAL, it.operand(), limit, span));
      case Expr.EnvelopeOf it when it.part() == Expr.Envelope.DELIVERIES && testsZero ->
          fromNonZero.apply(
              Connectives.not(new Expr.EnvelopeOf(it.message(), Expr.Envelope.LOST, span)));
      case Expr.Conditional(Expr test, Expr then, Expr otherwise, _)
          when isLiteral(then) || isLiteral(otherwise) ->
          Connectives.choice(
              test, of(relation, then, limit, span), of(relation, otherwise, limit, span), span);
      case Aggregate it
          when (it.fold() == Fold.MAX || it.fold() == Fold.MIN) && mirrored(relation) != relation ->
          ofExtreme(relation, it, limit, span);
      default -> new Expr.Comparison(relation, value, limit, span);
    };
  }

  /** A maximum is large if some member is, or if it has no members and 0 is large. */
  private static Expr ofExtreme(
      Relation relation, Aggregate extreme, Expr.IntegerLiteral limit, Span span) {
    if (holds(1, relation, 0) != (extreme.fold() == Fold.MAX)) {
      return Connectives.not(ofExtreme(relation.opposite(), extreme, limit, span));
    }
    Comprehension members = Comprehension.of(extreme);
    if (holds(0, relation, limit.value())
        && !Connectives.conjuncts(Quantifiers.any(members)).isEmpty()) {
      // That would take a second copy of the members, at each level of a nest.
      return new Expr.Comparison(relation, extreme, limit, span);
    }
    return Quantifiers.any(members.where(of(relation, extreme.body(), limit, span)));
  }

  /** The equality that two inequalities make together, if they do. */
  static Optional<Expr> equalityOf(Expr one, Expr other) {
    if (!(one instanceof Expr.Comparison first
        && mirrored(first.relation()) != first.relation()
        && other instanceof Expr.Comparison second
        && mirrored(second.relation()) != second.relation()
        && addSlack(second, addSlack(first, new Addends())).isZero())) {
      return Optional.empty();
    }
    return Stream.of(first, second)
        .filter(it -> holds(0, it.relation(), 0))
        .findFirst()
        .map(it -> new Expr.Comparison(Relation.EQUAL, it.left(), it.right(), it.span()));
  }

  /** Adds the amount by which an inequality is met. */
  private static Addends addSlack(Expr.Comparison it, Addends sum) {
    int sign = holds(1, it.relation(), 0) ? 1 : -1;
    Expr margin = new Expr.IntegerLiteral(holds(0, it.relation(), 0) ? 0 : 1, it.span());
    return sum.plus(sign, it.left()).plus(-sign, it.right()).plus(-1, margin);
  }

  private static boolean holds(long left, Relation relation, long right) {
    return switch (relation) {
      case EQUAL -> left == right;
      case LESS -> left < right;
      case AT_MOST -> left <= right;
      case NOT_EQUAL, AT_LEAST, GREATER -> !holds(left, relation.opposite(), right);
    };
  }

  private static Relation mirrored(Relation relation) {
    return switch (relation) {
      case EQUAL, NOT_EQUAL -> relation;
      case LESS -> Relation.GREATER;
      case GREATER -> Relation.LESS;
      case AT_MOST -> Relation.AT_LEAST;
      case AT_LEAST -> Relation.AT_MOST;
    };
  }

  private static boolean isLiteral(Expr expr) {
    return expr instanceof Expr.IntegerLiteral
        || expr instanceof Expr.BooleanLiteral
        || expr instanceof Expr.StringLiteral;
  }

  /** Whether it is surely an integer, and may have something to cancel. */
  private static boolean isComputed(Expr expr) {
    return expr instanceof Expr.Arithmetic || expr instanceof Aggregate it && it.fold() != Fold.ANY;
  }
}
