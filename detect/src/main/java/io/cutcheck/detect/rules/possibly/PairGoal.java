package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.pair.PairCondition;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import java.util.List;
import java.util.function.Supplier;

/**
 * Whether one of some conditions on two intervals each is true at some cut.
 *
 * @param formula their disjunction, which is built only if it stays open
 */
public record PairGoal(EventOrder order, List<PairCondition> conditions, Supplier<Formula> formula)
    implements Goal {
  @Override
  public Conclusion undecided() {
    return Conclusion.open(
        order, formula.get(), "it relates values of which too many can occur at once");
  }
}
