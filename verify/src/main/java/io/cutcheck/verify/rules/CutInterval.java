package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.Term;
import java.util.Optional;

/** The consistent cuts from a least to a greatest one. The arrays are never changed. */
record CutInterval(HappenedBefore order, int[] lower, int[] upper) {
  static CutInterval whole(HappenedBefore order) {
    return new CutInterval(order, new int[order.run().processes()], order.run().fullCut());
  }

  Run run() {
    return order.run();
  }

  /** The cuts that have these events, if there are any. */
  Optional<CutInterval> with(Meter meter, int... events) {
    return new CausalClosure(this, false, ForbiddenStates.NONE, meter).close(events);
  }

  /** The cuts that have none of these events, if there are any. */
  Optional<CutInterval> without(Meter meter, int... events) {
    return new CausalClosure(this, true, ForbiddenStates.NONE, meter).close(events);
  }

  /** The least box that holds all the cuts that the slice allows, if it allows any. */
  Optional<CutInterval> within(ForbiddenStates slice, Meter meter) {
    return new CausalClosure(this, true, slice, meter)
        .close(slice.impossibleSends())
        .flatMap(box -> new CausalClosure(box, false, slice, meter).close());
  }

  Term restrict(Term term, Meter meter) {
    return Restriction.of(term, run(), lower, upper, meter);
  }

  /** How many events are in some of the cuts and not in all. */
  long width() {
    long width = 0;
    for (int process = 0; process < lower.length; process++) {
      width += upper[process] - lower[process];
    }
    return width;
  }
}
