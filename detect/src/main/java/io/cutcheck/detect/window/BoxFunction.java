package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;

/** A box, and a function that has been restricted to it. */
record BoxFunction(CutBox box, CutFunction function) {
  /** A smaller box must save one in so many events to be worth another restriction. */
  private static final int WORTH = 8;

  BoxFunction within(CutBox inner, Meter meter) {
    return new BoxFunction(inner, function.within(inner, meter));
  }

  /** On a box inside this one, with the same greatest value. Call it once, on a new restriction. */
  BoxFunction trimmed(EventOrder order, Meter meter) {
    CutBox inner = Dominance.of(function, box, order, meter);
    return inner.openEvents() < box.openEvents() - box.openEvents() / WORTH
        ? within(inner, meter).trimmed(order, meter)
        : this;
  }
}
