package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import java.util.List;
import java.util.Optional;

/**
 * A count that nearly all tuples pass, as in {@code a.op != b.op or ...}, as a difference of two.
 * The exceptions meet an equality, so they can be looked up.
 *
 * @param all counts without that condition
 */
public record ComplementCount(Expr.Aggregate all, Expr.Aggregate exceptions) {
  /** The aggregate as a count, if it is one, or a sum of ones or of flags. */
  public static Optional<Expr.Aggregate> asCount(Expr.Aggregate it) {
    if (it.fold() != Expr.Fold.SUM) {
      return Optional.of(it).filter(_ -> it.fold() == Expr.Fold.COUNT);
    }
    return switch (it.body()) {
      case Expr.IntegerLiteral one when one.value() == 1 -> Optional.of(counting(it, List.of()));
      case Expr.Conditional(Expr test, Expr.IntegerLiteral then, Expr.IntegerLiteral otherwise, _)
          when then.value() == 1 && otherwise.value() == 0 ->
          Optional.of(counting(it, List.of(test)));
      default -> Optional.empty();
    };
  }

  static Optional<ComplementCount> of(Expr.Aggregate aggregate) {
    List<Expr> conditions =
        asCount(aggregate).map(it -> operands(it.body(), Expr.And.class)).orElse(List.of());
    List<Expr> lenient = Lists.filter(conditions, ComplementCount::isLenient);
    // Each copy of an inner aggregate would be split again.
    if (lenient.size() != 1
        || Lists.any(
            aggregate.children(),
            part ->
                part.contains(
                    it ->
                        it instanceof Expr.Aggregate && it.contains(ComplementCount::isLenient)))) {
      return Optional.empty();
    }
    List<Expr> others = Lists.filter(conditions, it -> it != lenient.getFirst());
    Expr fails = new Expr.Not(lenient.getFirst(), aggregate.span());
    return Optional.of(
        new ComplementCount(
            counting(aggregate, others),
            counting(aggregate, Lists.concat(others, List.of(fails)))));
  }

  private static boolean isLenient(Expr condition) {
    return condition instanceof Expr.Or
        && Lists.any(operands(condition, Expr.Or.class), ComplementCount::tellsMessagesApart);
  }

  private static boolean tellsMessagesApart(Expr condition) {
    return condition
            instanceof Expr.Comparison(Relation relation, Expr.FieldOf one, Expr.FieldOf other, _)
        && relation == Relation.NOT_EQUAL
        && !one.message().equals(other.message());
  }

  private static List<Expr> operands(Expr expr, Class<? extends Expr> connective) {
    return connective.isInstance(expr)
        ? Lists.flatMap(expr.children(), it -> operands(it, connective))
        : List.of(expr);
  }

  private static Expr.Aggregate counting(Expr.Aggregate members, List<Expr> conditions) {
    Expr body =
        conditions.isEmpty()
            ? new Expr.BooleanLiteral(true, members.span())
            : new Expr.And(conditions, members.span());
    return new Expr.Aggregate(Expr.Fold.COUNT, body, members.clauses(), members.span());
  }
}
