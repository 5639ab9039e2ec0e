package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.query.Modality;

/** A formula that the rules have left open, and that would go to the search next. */
public record BeforeSearchGoal(Modality modality, Conclusion.Open undecided) implements Goal {
  @Override
  public EventOrder order() {
    return undecided.order();
  }
}
