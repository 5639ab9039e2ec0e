package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Trace;

/** Turns predicates that fit one run into formulas. They share how the messages are grouped. */
public final class Binder {
  private final Trace trace;
  private final InFlightSums flights;

  public Binder(Trace trace) {
    this.trace = trace;
    this.flights = new InFlightSums(trace);
  }

  public Formula bind(Expr predicate, FormulaFactory formulas) {
    try {
      return new ExpressionTranslator(trace, formulas, flights)
          .formula(ClauseNesting.of(predicate))
          .get();
    } finally {
      flights.trim();
    }
  }
}
