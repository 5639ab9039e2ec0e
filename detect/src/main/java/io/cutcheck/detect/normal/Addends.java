package io.cutcheck.detect.normal;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Operator;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.Span;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An integer expression as a constant and multiples of other expressions, with like ones collected.
 * Its methods throw {@link ArithmeticException} where a factor or the constant would overflow.
 */
final class Addends {
  record Multiple(long factor, Expr of) {}

  private final Map<Expr, Multiple> byShape = new LinkedHashMap<>();
  private long constant;

  static Addends of(Expr expr) {
    return new Addends().plus(1, expr);
  }

  static Expr simplified(Expr expr) {
    return of(expr).toExpr(expr.span());
  }

  /** Adds a multiple to this very sum. */
  Addends plus(long factor, Expr expr) {
    switch (expr) {
      case Expr.IntegerLiteral it ->
          constant = Math.addExact(constant, Math.multiplyExact(factor, it.value()));
      case Expr.Negate it -> plus(Math.negateExact(factor), it.operand());
      case Expr.Arithmetic it when it.operator() == Operator.ADD ->
          plus(factor, it.left()).plus(factor, it.right());
      case Expr.Arithmetic it when it.operator() == Operator.SUBTRACT ->
          plus(factor, it.left()).plus(Math.negateExact(factor), it.right());
      case Expr.Arithmetic(Operator operator, Expr.IntegerLiteral times, Expr rest, _)
          when operator == Operator.MULTIPLY ->
          plus(Math.multiplyExact(factor, times.value()), rest);
      case Expr.Arithmetic(Operator operator, Expr rest, Expr.IntegerLiteral times, _)
          when operator == Operator.MULTIPLY ->
          plus(Math.multiplyExact(factor, times.value()), rest);
      default -> collect(factor, expr);
    }
    return this;
  }

  private void collect(long factor, Expr expr) {
    Expr shape = Renaming.shape(expr);
    Multiple like = byShape.getOrDefault(shape, new Multiple(0, expr));
    long total = Math.addExact(like.factor, factor);
    if (total == 0) {
      byShape.remove(shape);
      return;
    }
    byShape.put(shape, new Multiple(total, like.of));
    Multiple added = byShape.get(shape);
    for (Multiple other : multiples()) {
      if (other.factor == Math.negateExact(total)
          && (takesFrom(added, other) || takesFrom(other, added))) {
        return;
      }
    }
  }

  private boolean takesFrom(Multiple whole, Multiple part) {
    Optional<Expr> rest = Folds.difference(whole.of, part.of);
    if (rest.isPresent()) {
      byShape.values().removeAll(List.of(whole, part));
      plus(whole.factor, rest.get());
    }
    return rest.isPresent();
  }

  List<Multiple> multiples() {
    return List.copyOf(byShape.values());
  }

  long constant() {
    return constant;
  }

  boolean isZero() {
    return constant == 0 && byShape.isEmpty();
  }

  /** The multiples whose factors have one of these signs, each times the first of them. */
  Addends signed(Integer... signs) {
    Addends part = new Addends();
    byShape.forEach(
        (shape, it) -> {
          if (List.of(signs).contains(Long.signum(it.factor))) {
            part.byShape.put(shape, new Multiple(Math.multiplyExact(it.factor, signs[0]), it.of));
          }
        });
    return part;
  }

  /** What is added comes before what is subtracted. */
  Expr toExpr(Span span) {
    if (byShape.isEmpty()) {
      return new Expr.IntegerLiteral(constant, span);
    }
    Expr sum = null;
    List<Multiple> all = new ArrayList<>(byShape.values());
    all.add(
        new Multiple(
            Long.signum(constant), new Expr.IntegerLiteral(Math.absExact(constant), span)));
    for (Operator operator : List.of(Operator.ADD, Operator.SUBTRACT)) {
      for (Multiple it : all) {
        if (operator == Operator.ADD ? it.factor > 0 : it.factor < 0) {
          Expr times = new Expr.IntegerLiteral(Math.absExact(it.factor), span);
          Expr term =
              Math.abs(it.factor) == 1
                  ? it.of
                  : new Expr.Arithmetic(Operator.MULTIPLY, times, it.of, span);
          sum =
              sum != null
                  ? new Expr.Arithmetic(operator, sum, term, span)
                  : it.factor > 0 ? term : new Expr.Negate(term, span);
        }
      }
    }
    return sum;
  }
}
