package io.cutcheck.detect.plan;

import io.cutcheck.detect.order.EventOrder;

/**
 * A question that would end as incomplete with no search: it is too large, or its steps ran out.
 */
public record LastResortGoal(SymbolicGoal question, Conclusion undecided) implements Goal {
  @Override
  public EventOrder order() {
    return question.order();
  }
}
