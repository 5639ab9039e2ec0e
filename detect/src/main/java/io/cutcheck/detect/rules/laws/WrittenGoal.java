package io.cutcheck.detect.rules.laws;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.query.Modality;
import java.util.function.Function;

/**
 * A predicate just as it was written out, on all cuts of the run. Its sums are still whole, which
 * they may not be once it is normalised.
 *
 * @param otherRules decides this formula, or one that has its value at every consistent cut
 */
public record WrittenGoal(
    Modality modality, EventOrder order, Formula formula, Function<Formula, Conclusion> otherRules)
    implements Goal {
  @Override
  public Conclusion undecided() {
    return otherRules.apply(formula);
  }
}
