package io.cutcheck.detect.plan;

import io.cutcheck.detect.order.EventOrder;

/** Something to be decided on an order of events. Each kind of goal has its own rules. */
public interface Goal {
  EventOrder order();

  /** The conclusion if no rule applies. */
  Conclusion undecided();
}
