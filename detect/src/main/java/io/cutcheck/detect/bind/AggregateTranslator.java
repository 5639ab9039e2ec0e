package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.fit.RunSchema;
import java.util.function.Supplier;

/** Chooses how an aggregate with one clause is written out, by its domain. */
final class AggregateTranslator {
  private final ExpressionTranslator translator;
  private final ProcessAggregates processes;
  private final InFlightAggregates inFlight;

  AggregateTranslator(ExpressionTranslator translator) {
    this.translator = translator;
    this.processes = new ProcessAggregates(translator);
    this.inFlight = new InFlightAggregates(translator);
  }

  /** For {@code any} and {@code all}. */
  Supplier<Formula> formula(Expr.Aggregate aggregate) {
    Domain domain = aggregate.domain();
    if (domain instanceof Domain.Processes
        && SharedWatermarks.rewritten(aggregate).orElse(null) instanceof Expr shared) {
      return translator.formula(shared);
    }
    if (isOfProcesses(domain)) {
      return processes.formula(aggregate);
    }
    if (ExpressionTranslator.isInFlight(domain)) {
      return inFlight.formula(aggregate);
    }
    if (aggregate.fold() == Fold.ALL) {
      Expr counterexample = Conjuncts.negation(aggregate.body());
      Supplier<Formula> broken =
          formula(
              new Expr.Aggregate(Fold.ANY, counterexample, aggregate.clauses(), aggregate.span()));
      return () -> translator.formulas.not(broken.get());
    }
    if (RunningExtremes.rewritten(aggregate, name -> translator.scope.find(name).isCurrentState())
            .orElse(null)
        instanceof Expr simpler) {
      return translator.formula(simpler);
    }
    Supplier<Accumulator> members = accumulated(aggregate);
    return () -> members.get().formula();
  }

  /** For {@code count}, {@code sum}, {@code min} and {@code max}. */
  Supplier<Term> term(Expr.Aggregate aggregate) {
    if (isOfProcesses(aggregate.domain())) {
      return processes.term(aggregate);
    }
    if (ExpressionTranslator.isInFlight(aggregate.domain())) {
      return inFlight.term(aggregate);
    }
    Supplier<Accumulator> members = accumulated(aggregate);
    return () -> members.get().term();
  }

  private Supplier<Accumulator> accumulated(Expr.Aggregate aggregate) {
    Domain domain = aggregate.domain();
    if (!(domain instanceof Domain.PresentKeys || domain instanceof Domain.AllKeys)) {
      return new PastAggregate(translator, aggregate)::fold;
    }
    return translator.trace.maps().containsKey(RunSchema.mapOf(domain))
        ? new KeyAggregate(translator, aggregate)::fold
        : () -> new Accumulator(Fold.SUM, translator.formulas);
  }

  private static boolean isOfProcesses(Domain domain) {
    return domain instanceof Domain.Processes || domain instanceof Domain.ProcessPairs;
  }
}
