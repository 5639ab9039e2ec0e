package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;

/** The boxes and the sizes of ranges of ticks, in the order of a whole run. */
record TickWindows(EventOrder order, WindowSizes sizes) {
  /** A window is small once it has at most so many times the events of one of its ticks. */
  private static final double GROWTH = Double.parseDouble(System.getProperty("growth", "1.5"));

  /** The same for a stretch, from which its windows are cut. */
  private static final double STRETCH_GROWTH = 6;

  private static final int STEPS_PER_PROCESS = 48;

  TickRange whole() {
    return new TickRange(0, order.timeline().lastTick());
  }

  /** About how many events are in some of its cuts and not in all. */
  int events(TickRange ticks) {
    return order.timeline().eventsOpenDuring(ticks.first(), ticks.last());
  }

  boolean isSmall(TickRange ticks) {
    return isWithin(GROWTH, ticks);
  }

  boolean isStretch(TickRange ticks) {
    return isWithin(STRETCH_GROWTH, ticks);
  }

  private boolean isWithin(double growth, TickRange ticks) {
    int ofOneTick = events(new TickRange(ticks.middle(), ticks.middle()));
    return !ticks.isDivisible() || events(ticks) <= growth * Math.max(sizes.fewEvents(), ofOneTick);
  }

  CutBox boxOf(TickRange ticks, Meter meter) {
    meter.charge((long) STEPS_PER_PROCESS * order.events().processCount());
    return new CutBox(
        order.events(),
        order.timeline().leastFrom(ticks.first()),
        order.timeline().greatestUpTo(ticks.last()));
  }

  /** How many events the order's own schedule has done when it enters this tick, or has ended. */
  int rankAt(int tick) {
    if (tick == 0 || tick > order.timeline().lastTick()) {
      return tick == 0 ? 0 : order.openCount() + 1;
    }
    return order.ranks()[order.timeline().hubEvent(tick)] + 1;
  }
}
