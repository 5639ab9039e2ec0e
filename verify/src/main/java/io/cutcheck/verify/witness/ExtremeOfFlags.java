package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr;
import java.util.Optional;

/**
 * An aggregate such as {@code max(1 if c else 0 for ...)}, which only asks whether there is a
 * member.
 *
 * @param value what it is if {@code some} is true. Otherwise it is 0
 */
public record ExtremeOfFlags(Expr.Aggregate some, long value) {
  /** A minimum must be of the negated flags. */
  public static Optional<ExtremeOfFlags> of(Expr.Aggregate extreme) {
    boolean negated = extreme.body() instanceof Expr.Negate;
    Expr flag = extreme.body() instanceof Expr.Negate it ? it.operand() : extreme.body();
    if (extreme.fold() == (negated ? Expr.Fold.MIN : Expr.Fold.MAX)
        && flag
            instanceof
            Expr.Conditional(Expr test, Expr.IntegerLiteral then, Expr.IntegerLiteral otherwise, _)
        && then.value() > 0
        && otherwise.value() == 0) {
      var some = new Expr.Aggregate(Expr.Fold.ANY, test, extreme.clauses(), extreme.span());
      return Optional.of(new ExtremeOfFlags(some, negated ? -then.value() : then.value()));
    }
    return Optional.empty();
  }
}
