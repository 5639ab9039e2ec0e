package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;

/**
 * How far a term goes at the cuts of the whole run.
 *
 * @param sign 1 for its highest value, and -1 for its lowest
 */
public record PeakGoal(EventOrder order, Term term, int sign) implements Goal {
  @Override
  public Conclusion undecided() {
    return new Conclusion.TooLarge();
  }
}
