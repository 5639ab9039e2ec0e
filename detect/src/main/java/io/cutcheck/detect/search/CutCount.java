package io.cutcheck.detect.search;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.boxes.CutCounter;
import io.cutcheck.detect.search.ledger.UnitLedger;
import io.cutcheck.detect.search.space.SearchSpace;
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
  public static CutCount count(Trace trace, long budget, Workers workers) {
    SearchSpace space = SearchSpace.of(EventOrder.of(trace));
    BoxSearch search =
        new BoxSearch(
            space, () -> new CutCounter(space), space::fingerprint, SafePoint.ON_INTERRUPT);
    try (WorkerSession crew = workers.hire(search)) {
      boolean complete = search.drive(crew, budget) instanceof UnitLedger.AllCovered;
      return new CutCount(search.ledger().tally().cuts(), complete);
    }
  }
}
