package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;

/**
 * Whether a normalised formula is true at some cut, by all rules, those for a whole one included.
 */
public record WholeFormulaGoal(EventOrder order, Formula formula) implements Goal {
  @Override
  public Conclusion undecided() {
    return Conclusion.open(order, formula, "no rule takes it");
  }
}
