package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * The greatest value of a linear sum over all cuts is a maximum-weight closure (Picard 1976; Chase
 * and Garg 1998), so an inequality is decided exactly. Cost: three passes over the sum's changes,
 * and a flow in each window where the sum comes near its bound.
 */
public final class SumRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    return goal.linear()
        .filter(constraint -> !constraint.exact())
        .flatMap(constraint -> decide(goal, constraint, context));
  }

  /** Empty if the sum's changes are too large for a flow. */
  private static Optional<Conclusion> decide(
      PossiblyGoal goal, LinearConstraint constraint, PlanningContext context) {
    EventOrder order = goal.order();
    WeightedSum sum = new WeightedSum(constraint, order.events());
    long bound = sum.weightFor(constraint.bound());
    MaximumClosure.Result result;
    if (constraint.ceiling() < constraint.bound()) {
      // It falls short even if every process is free of the others, which takes no flow to show.
      result = new MaximumClosure.NotReached(new int[0], List.of());
    } else if (WeightedSum.fits(constraint)) {
      result =
          new MaximumClosure(order, sum, context.meter()).carrying(goal.memo.sums).reach(bound);
    } else {
      return Optional.empty();
    }
    return Optional.of(
        switch (result) {
          case MaximumClosure.Reached(int[] cut) -> Conclusion.witness(cut);
          case MaximumClosure.NotReached proof ->
              Conclusion.refuted(
                  new Derivation.SumBounds(
                      List.of(proof.bounding(sum, bound - 1)), Derivation.BOUNDS));
        });
  }
}
