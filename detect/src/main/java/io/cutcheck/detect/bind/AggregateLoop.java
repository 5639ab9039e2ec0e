package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.fit.RunSchema;
import java.util.function.Supplier;

/**
 * Writes out an aggregate with one clause that is no {@code all}. It lets the name stand for each
 * member in turn, and folds what they add. There is a subclass for each kind of domain.
 */
abstract class AggregateLoop {
  static final Term.Option NOTHING = new Term.Option(Formula.FALSE, TermFactory.ZERO);

  final ExpressionTranslator translator;
  final FormulaFactory formulas;

  /** A count is a sum. */
  final Fold fold;

  /** The state that the domain belongs to; null if there is none. */
  final Supplier<BoundState> source;

  final BindingScope.Slot slot;

  private final Supplier<Formula> filter;
  private final Supplier<Formula> condition;
  private final Supplier<Term> value;

  /** Puts the domain's name in scope. Unless the sign is 0, the body is a summand. */
  AggregateLoop(ExpressionTranslator translator, Expr.Aggregate aggregate, long sign) {
    boolean logical = aggregate.fold() == Fold.ANY || aggregate.fold() == Fold.COUNT;
    this.translator = translator;
    this.formulas = translator.formulas;
    this.fold = aggregate.fold() == Fold.COUNT ? Fold.SUM : aggregate.fold();
    this.source = aggregate.domain().source().map(translator.reads::state).orElse(null);
    this.slot = translator.scope.enter(aggregate.domain());
    this.filter = aggregate.filter().map(translator::formula).orElse(() -> Formula.TRUE);
    this.condition = logical ? translator.formula(aggregate.body()) : () -> Formula.TRUE;
    if (logical) {
      this.value = () -> TermFactory.ONE;
    } else {
      this.value =
          sign == 0
              ? translator.term(aggregate.body())
              : translator.summand(aggregate.body(), sign);
    }
  }

  /** Each result is for whatever the outer names then stand for. Only a summand has a sign. */
  static Supplier<Accumulator> translate(
      ExpressionTranslator translator, Expr.Aggregate aggregate, long sign) {
    Domain domain = aggregate.domain();
    boolean ofKeys = domain instanceof Domain.PresentKeys || domain instanceof Domain.AllKeys;
    if (ofKeys && !translator.trace.maps().containsKey(RunSchema.mapOf(domain))) {
      return () -> new Accumulator(Fold.SUM, translator);
    }
    AggregateLoop loop =
        switch (domain) {
          case Domain.Processes it -> new ProcessLoop(translator, aggregate, it.glob(), sign);

          case Domain.PresentKeys _, Domain.AllKeys _ -> new KeyLoop(translator, aggregate, sign);
          default -> new EventLoop(translator, aggregate);
        };
    translator.scope.leave();
    boolean isOutermost = translator.scope.isEmpty();
    return () -> {
      Accumulator result = new Accumulator(loop.fold, translator);
      loop.addMembers(result);
      if (isOutermost) {
        translator.groupings.dropAllButTheLatest();
      }
      return result;
    };
  }

  abstract void addMembers(Accumulator result);

  /**
   * What the present member adds, and the condition under which it takes part. For {@code any} and
   * {@code count} the body belongs to the condition, and the value is 1.
   */
  final Term.Option member() {
    Formula selected = filter.get();
    Formula guard = isFalse(selected) ? selected : formulas.and(selected, condition.get());
    return isFalse(guard)
        ? NOTHING
        : new Term.Option(
            guard, guard instanceof Formula.Truth ? value.get() : translator.withoutSink(value));
  }

  static boolean isFalse(Formula formula) {
    return formula instanceof Formula.Truth(boolean holds) && !holds;
  }
}
