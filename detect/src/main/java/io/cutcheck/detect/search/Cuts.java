package io.cutcheck.detect.search;

import io.cutcheck.detect.order.Order;
import io.cutcheck.detect.search.boxes.Counter;
import io.cutcheck.detect.search.ledger.Ledger;
import io.cutcheck.detect.search.space.Space;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import java.math.BigInteger;

/**
 * The number of a run's consistent cuts, the empty one included. It is counted with the units and
 * the ledger of the search, so a gap or an overlap between units would show here.
 *
 * @param complete false if the budget ran out, and there are more cuts than the count
 */
public record Cuts(BigInteger count, boolean complete) {
  public static Cuts count(Trace trace, long budget, Workers workers) {
    Space space = Space.of(Order.of(trace));
    BoxSearch search =
        new BoxSearch(space, () -> new Counter(space), space::fingerprint, SafePoint.ON_INTERRUPT);
    try (Crew crew = workers.hire(search)) {
      boolean complete = search.drive(crew, budget) instanceof Ledger.AllCovered;
      return new Cuts(search.ledger().tally().cuts(), complete);
    }
  }
}
