package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import java.util.List;

/** Whether one of some local conditions can be true, or one of some messages in flight. */
public record AnyIntervalGoal(EventOrder order, List<Formula> conditions) implements Goal {
  @Override
  public Conclusion undecided() {
    return Conclusion.open(order, new Formula.Any(conditions), "no rule takes it");
  }
}
