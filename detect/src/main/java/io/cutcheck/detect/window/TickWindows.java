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

  /** How many events the order's own schedule does during these ticks. */
  int passed(TickRange ticks) {
    return rankAt(ticks.last() + 1) - rankAt(ticks.first());
  }

  /** How many percent of the events of its middle tick the box of these ticks has. */
  long growth(TickRange ticks, CutBox box, Meter meter) {
    if (!ticks.isDivisible()) {
      return 0;
    }
    int ofOneTick = boxOf(new TickRange(ticks.middle(), ticks.middle()), box, meter).openEvents();
    return 100L * box.openEvents() / Math.max(sizes.fewEvents(), ofOneTick);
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
