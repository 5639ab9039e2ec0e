package io.cutcheck.detect.bind;

import io.cutcheck.detect.causality.ClusterClocks;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Trace;
import java.util.function.Supplier;

/** Turns predicates that fit one run into formulas. They share how the messages are grouped. */
public final class Binder {
  private final Trace trace;
  private final InFlightSums flights;

  public Binder(Trace trace) {
    this.trace = trace;
    this.flights = new InFlightSums(trace);
  }

  public Formula bind(Expr predicate, FormulaFactory formulas) {
    return bind(predicate, formulas, () -> new ClusterClocks(EventOrder.of(trace)));
  }

  /** The clocks, of the whole run, are asked for only if a sum has many products. */
  public Formula bind(Expr predicate, FormulaFactory formulas, Supplier<ClusterClocks> clocks) {
    try {
      return new ExpressionTranslator(trace, formulas, flights, clocks)
          .formula(ClauseNesting.of(predicate))
          .get();
    } finally {
      flights.trim();
    }
  }
}
