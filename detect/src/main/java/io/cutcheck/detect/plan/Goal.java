package io.cutcheck.detect.plan;

import io.cutcheck.detect.order.EventOrder;

/** Something to be decided on an order of events. Each kind of goal has its own rules. */
public interface Goal {
  EventOrder order();

  /** The finding if no rule applies. */
  Finding undecided();
}
