package io.cutcheck.detect.window;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;

/** The greatest value that a function has been seen to have, and where. */
final class BestCut {
  private final EventOrder order;
  private int[] cut;
  private long value;

  /** Starts at the least cut. */
  BestCut(EventOrder order, CutFunction function, Meter meter) {
    this.order = order;
    cut = order.least();
    value = function.within(new CutBox(order.events(), cut, cut), meter).least;
  }

  int[] cut() {
    return cut;
  }

  long value() {
    return value;
  }

  /** The function is restricted to a box that has this cut. */
  void offer(CutFunction function, int[] other, Meter meter) {
    long there = function.within(new CutBox(order.events(), other, other), meter).least;
    if (there > value) {
      value = there;
      cut = other;
    }
  }

  /** Finds the best cut of the order's own schedule, by halving that wherever bounds leave hope. */
  void followSchedule(CutFunction function, Meter meter) {
    follow(function, 0, order.openCount(), meter);
  }

  private void follow(CutFunction function, int firstRank, int lastRank, Meter meter) {
    if (function.greatest <= value) {
      return;
    } else if (function.isConstant()) {
      offer(function, order.cutAt(firstRank), meter);
      return;
    }
    int middle = (firstRank + lastRank) >>> 1;
    CutFunction early = between(function, firstRank, middle, meter);
    CutFunction late = between(function, middle + 1, lastRank, meter);
    if (late.greatest > early.greatest) {
      follow(late, middle + 1, lastRank, meter);
      follow(early, firstRank, middle, meter);
    } else {
      follow(early, firstRank, middle, meter);
      follow(late, middle + 1, lastRank, meter);
    }
  }

  private CutFunction between(CutFunction function, int firstRank, int lastRank, Meter meter) {
    meter.charge(4L * cut.length);
    return function.within(
        new CutBox(order.events(), order.cutAt(firstRank), order.cutAt(lastRank)), meter);
  }
}
