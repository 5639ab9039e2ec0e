package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.detect.sum.WeightedSum;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.SumBound;
import java.util.List;
import java.util.Optional;

/**
 * The greatest value of a linear sum over all cuts is a maximum-weight closure (Picard 1976; Chase
 * and Garg 1998), so an inequality is decided exactly. Cost: three passes, and a flow in each
 * window where the sum comes near its bound.
 */
public final class SumRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return goal.linear()
        .filter(constraint -> !constraint.exact())
        .flatMap(constraint -> decide(goal.order(), constraint, context));
  }

  /** Empty if the sum's changes are too large for a flow. */
  static Optional<Conclusion> decide(
      EventOrder order, LinearConstraint constraint, PlanningContext context) {
    WeightedSum sum = new WeightedSum(constraint);
    if (constraint.ceiling() < constraint.bound()) {
      return Optional.of(refutedBy(SumSolver.withoutFlow(order, sum)));
    }
    if (!WeightedSum.fits(constraint)) {
      return Optional.empty();
    }
    return Optional.of(
        switch (context.sums().reach(order, sum, sum.threshold(), context.meter())) {
          case SumSolver.Reached(int[] cut) -> Conclusion.witness(cut);
          case SumSolver.Bounded(SumBound bound) -> refutedBy(bound);
        });
  }

  private static Conclusion refutedBy(SumBound bound) {
    return Conclusion.refuted(new Derivation.SumBounds(List.of(bound), Derivation.BOUNDS));
  }
}
