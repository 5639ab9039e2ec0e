package io.cutcheck.detect.window;

import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;

/** The boxes and the sizes of ranges of ticks, in the order of a whole run. */
record TickWindows(EventOrder order, WindowSizes sizes) {
  /** A window is small once it has at most so many percent of the events of one of its ticks. */
  static final int SMALL_GROWTH = 150;

  /** The same for a stretch, from which its windows are cut. */
  static final int STRETCH_GROWTH = 800;

  private static final int STEPS_PER_PROCESS = 16;

  TickRange whole() {
    return new TickRange(0, order.timeline().lastTick());
  }

  /** About how many events are in some of its cuts and not in all. */
  int events(TickRange ticks) {
    return order.timeline().eventsOpenDuring(ticks.first(), ticks.last());
  }

  boolean isSmall(TickRange ticks) {
    return isWithin(SMALL_GROWTH, ticks);
  }

  boolean isStretch(TickRange ticks) {
    return isWithin(STRETCH_GROWTH, ticks);
  }

  boolean isWithin(int growth, TickRange ticks) {
    int ofOneTick = events(new TickRange(ticks.middle(), ticks.middle()));
    return !ticks.isDivisible()
        || 100L * events(ticks) <= (long) growth * Math.max(sizes.fewEvents(), ofOneTick);
  }

  CutBox boxOf(TickRange ticks, Meter meter) {
    return boxOf(ticks, CutBox.whole(order.events()), meter);
  }

  /** Quicker, given the box of these ticks and a few more. */
  CutBox boxOf(TickRange ticks, CutBox around, Meter meter) {
    meter.charge((long) STEPS_PER_PROCESS * order.events().processCount());
    return order.timeline().boxOf(ticks.first(), ticks.last(), around);
  }

  /** How many events the order's own schedule has done when it enters this tick, or has ended. */
  int rankAt(int tick) {
    if (tick == 0 || tick > order.timeline().lastTick()) {
      return tick == 0 ? 0 : order.openCount() + 1;
    }
    return order.ranks()[order.timeline().hubEvent(tick)] + 1;
  }
}
