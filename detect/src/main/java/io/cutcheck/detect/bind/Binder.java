package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Trace;

/** Turns predicates that fit one run into formulas. They share how the messages are grouped. */
public final class Binder {
  private final Trace trace;
  private final Flights flights;

  public Binder(Trace trace) {
    this.trace = trace;
    this.flights = new Flights(trace);
  }

  public Formula bind(Expr predicate, FormulaFactory formulas) {
    try {
      return new Translator(trace, formulas, flights).formula(predicate).get();
    } finally {
      flights.trim();
    }
  }
}
