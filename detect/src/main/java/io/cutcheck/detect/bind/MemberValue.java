package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import java.util.function.Supplier;

/**
 * What one member adds to an {@link Accumulator}: a value, and the condition under which it takes
 * part. For {@code any} and {@code count} the body belongs to the condition, and the value is 1.
 */
final class MemberValue {
  static final Term.Option NOTHING = new Term.Option(Formula.FALSE, TermFactory.ZERO);

  final Fold fold;
  private final FormulaFactory formulas;
  private final Supplier<Formula> filter;
  private final Supplier<Formula> condition;
  private final Supplier<Term> value;

  /** The aggregate is no {@code all}, and its name is in scope. */
  MemberValue(ExpressionTranslator translator, Expr.Aggregate aggregate) {
    boolean logical = aggregate.fold() == Fold.ANY || aggregate.fold() == Fold.COUNT;
    this.fold = aggregate.fold() == Fold.COUNT ? Fold.SUM : aggregate.fold();
    this.formulas = translator.formulas;
    this.filter = translator.filter(aggregate);
    this.condition = logical ? translator.formula(aggregate.body()) : () -> Formula.TRUE;
    this.value = logical ? () -> TermFactory.ONE : translator.term(aggregate.body());
  }

  /** For the member that the name stands for just now. */
  Term.Option get() {
    Formula selected = filter.get();
    if (isFalse(selected)) {
      return NOTHING;
    }
    Formula guard =
        selected instanceof Formula.Truth
            ? condition.get()
            : formulas.and(selected, condition.get());
    return isFalse(guard) ? NOTHING : new Term.Option(guard, value.get());
  }

  static boolean isFalse(Formula formula) {
    return formula instanceof Formula.Truth(boolean holds) && !holds;
  }
}
