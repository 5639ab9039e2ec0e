package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import java.util.Optional;

/**
 * Equality by intermediate values (Mittal and Garg 2001). A sum that starts below a number can
 * equal it only if it can be at least that, and likewise from above. On the way to such a cut it
 * must meet the number if no event changes it by more than 1. With larger steps the question is
 * NP-complete, but the way often meets the number all the same. Cost: one inequality and two
 * passes.
 */
public final class ExactSumRule implements Rule<PossiblyGoal> {

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    Optional<LinearConstraint> equation = goal.linear().filter(LinearConstraint::exact);
    if (equation.isEmpty()
        || !(goal.formula() instanceof Formula.Compare(_, Term sum, Term.Constant(long bound)))) {
      return Optional.empty();
    }
    int sign = equation.get().sumAt(goal.order().least()) < equation.get().bound() ? 1 : -1;
    Conclusion half = context.solve(goal.about(context.normaliser().reaches(sign, sum, bound)));
    if (!(half instanceof Conclusion.Witness(int[] beyond, _))) {
      return Optional.of(half).filter(Conclusion.Refuted.class::isInstance);
    }
    context.chargePasses(goal.order(), 2);
    return onTheWayTo(beyond, goal.order(), equation.get()).map(Conclusion::witness);
  }

  private static Optional<int[]> onTheWayTo(int[] end, EventOrder order, LinearConstraint linear) {
    long[] weights = linear.weights(order.events());
    int[] cut = order.least();
    long sum = linear.sumAt(cut);
    for (int rank = 0; rank < order.openCount(); rank++) {
      if (sum == linear.bound() && (rank == 0 || order.endsGroup(rank - 1))) {
        break;
      }
      int event = order.eventAt(rank);
      if (order.events().isIn(event, end)) {
        cut[order.events().processOf(event)]++;
        sum += weights[event];
      }
    }
    return sum == linear.bound() ? Optional.of(cut) : Optional.empty();
  }
}
