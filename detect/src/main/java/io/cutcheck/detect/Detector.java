package io.cutcheck.detect;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Plan;
import io.cutcheck.detect.plan.Planner;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Search;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.trace.Trace;
import java.util.List;
import java.util.Locale;

/**
 * Decides queries that fit one run: by a fast method where there is one, and otherwise by a bounded
 * search. Safe to share between threads.
 */
public final class Detector {
  private static final String TOO_LARGE =
      "its nested aggregates are too large to write out for this run, whatever the budget;"
          + " filter the inner ones, or compare their fields with ==";

  private final Trace trace;
  private final Planner planner;

  public Detector(Trace trace) {
    this.trace = trace;
    this.planner = new Planner(trace);
  }

  /** Decides a question that only an interrupt can stop. */
  public Decision decide(Query query, long budget, Workers workers) {
    return decide(query, Budget.of(trace, budget), workers);
  }

  public Decision decide(Query query, Budget budget, Workers workers) {
    return switch (planner.plan(query, budget.planning())) {
      case Plan.Decided(Decision decision) -> decision;
      case Plan _ when budget.stoppedPlanning() ->
          new Decision.Incomplete(
              "search",
              "nothing: the budget ran out before the search began",
              Budget.DEFAULT_STEPS);
      case Plan.TooLarge _ ->
          new Decision.Incomplete("search", "nothing: " + TOO_LARGE, budget.steps());
      case Plan.NeedsSearch(EventOrder order, Formula formula, _) -> {
        if (query.modality() == Modality.DEFINITELY) {
          yield Search.definitely(order, formula, budget, workers);
        }
        Decision decision = Search.possibly(order, formula, budget, workers);
        yield decision instanceof Decision.NeverHeld(String method, String coverage, _)
            ? new Decision.NeverHeld(method, coverage, () -> planner.flowsOf(query))
            : decision;
      }
    };
  }

  /** The plan in words, a line a step. The fast methods are run to find it; a search is not. */
  public List<String> explain(Query query) {
    return switch (planner.plan(query, Budget.of(trace, Budget.DEFAULT_STEPS).planning())) {
      case Plan.Decided(Decision decision) -> Planner.describe(decision.method());
      case Plan.TooLarge _ -> List.of("can't be decided: " + TOO_LARGE);
      case Plan.NeedsSearch(EventOrder order, _, String obstacle) ->
          List.of(
              "search: no fast method applies, because " + obstacle,
              String.format(
                  Locale.ROOT,
                  "it covers %s, %,d of %,d events, and may end as incomplete",
                  order.openCount() < order.events().count() ? "a slice" : "the whole run",
                  order.openCount(),
                  order.events().count()));
    };
  }
}
