package io.cutcheck.detect.search;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.SkewEdges;
import io.cutcheck.detect.search.boxes.CutCounter;
import io.cutcheck.detect.search.ledger.UnitLedger;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import java.math.BigInteger;

/**
 * The number of a run's consistent cuts, the empty one included. It is counted with the units and
 * the ledger of the search, so a gap or an overlap between units would show here.
 *
 * @param complete false if the budget ran out, and there are more cuts than the count
 */
public record CutCount(BigInteger count, boolean complete) {
  /** Nothing was counted, since the bound on skew orders too many pairs of events to hold. */
  public static final CutCount TOO_MANY_EDGES = new CutCount(BigInteger.valueOf(-1), false);

  /** Counts the cuts that keep to a bound on skew, which the run must allow. */
  public static CutCount count(Trace trace, ClockSkew skew, long budget, Workers workers) {
    if (!skew.isBounded() || !trace.timestamps().any()) {
      return count(trace, budget, workers);
    }
    return SkewEdges.orderOf(trace, skew.bound().orElseThrow(), EngineLimits.SKEW_EDGES)
        .map(order -> count(SearchSpace.of(order), budget, workers))
        .orElse(TOO_MANY_EDGES);
  }

  public static CutCount count(Trace trace, long budget, Workers workers) {
    return count(SearchSpace.of(EventOrder.of(trace)), budget, workers);
  }

  private static CutCount count(SearchSpace space, long budget, Workers workers) {
    BoxSearch search =
        new BoxSearch(
            space, () -> new CutCounter(space), space::fingerprint, SafePoint.ON_INTERRUPT);
    try (WorkerSession session = workers.openSession(search)) {
      boolean complete = search.drive(session, budget) instanceof UnitLedger.AllCovered;
      return new CutCount(search.ledger().tally().cuts(), complete);
    }
  }
}
