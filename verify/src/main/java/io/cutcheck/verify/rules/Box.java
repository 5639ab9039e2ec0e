package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.Term;
import java.util.Optional;

/** The consistent cuts from a least to a greatest one. The arrays are never changed. */
record Box(Order order, int[] lower, int[] upper) {
  static Box whole(Order order) {
    return new Box(order, new int[order.run().processes()], order.run().fullCut());
  }

  Run run() {
    return order.run();
  }

  /** The cuts that have these events, if there are any. */
  Optional<Box> with(Meter meter, int... events) {
    return new Closure(this, false, Slice.NONE, meter).close(events);
  }

  /** The cuts that have none of these events, if there are any. */
  Optional<Box> without(Meter meter, int... events) {
    return new Closure(this, true, Slice.NONE, meter).close(events);
  }

  /** The least box that holds all the cuts that the slice allows, if it allows any. */
  Optional<Box> within(Slice slice, Meter meter) {
    return new Closure(this, true, slice, meter)
        .close(slice.impossibleSends())
        .flatMap(box -> new Closure(box, false, slice, meter).close());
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
