package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Whether a normalised formula is true at some cut of an order.
 *
 * @param mayPivot false for the parts of a conjunction and the cases of a pivot, so that pivots
 *     don't multiply
 * @param memo what is shared by all goals on this order that came from one formula
 */
public record PossiblyGoal(EventOrder order, Formula formula, boolean mayPivot, Memo memo)
    implements Goal {
  /** Cases often have the same conjuncts, and together they may spend only so much on pivots. */
  static final class Memo {
    final Map<Formula, Conclusion> conjunctsAlone = new IdentityHashMap<>();
    long stepsOnPivots;
  }

  public static PossiblyGoal of(EventOrder order, Formula formula) {
    return new PossiblyGoal(order, formula, true, new Memo());
  }

  /** Another formula on the same order. */
  PossiblyGoal about(Formula other) {
    return new PossiblyGoal(order, other, mayPivot, memo);
  }

  PossiblyGoal withoutPivots() {
    return new PossiblyGoal(order, formula, false, memo);
  }

  /**
   * Whether a conclusion for a weaker formula, or on an order with more cuts, is one for this goal.
   */
  boolean isSettledBy(Conclusion weaker, PlanningContext context) {
    return weaker instanceof Conclusion.Refuted
        || weaker instanceof Conclusion.Witness(int[] cut, _) && context.isTrue(formula, cut);
  }

  @Override
  public Conclusion undecided() {
    return Conclusion.open(order, formula, "no rule takes it");
  }
}
