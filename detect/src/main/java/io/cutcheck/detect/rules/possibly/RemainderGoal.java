package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;

/** What the rules for cases have left open of a whole formula, and why. */
public record RemainderGoal(EventOrder order, Formula formula, String obstacle) implements Goal {
  @Override
  public Conclusion undecided() {
    return Conclusion.open(order, formula, obstacle);
  }
}
