package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.interval.Intervals;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Takes a disjunction of local conditions and of messages in flight. Such an interval holds at some
 * cut exactly if its start ranks before its end, and then at the least cut that has its start.
 * Cost: the number of intervals, and one pass for the witness.
 */
public final class AnyIntervalRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    if (!Intervals.isUnion(goal.formula())) {
      return Optional.empty();
    }
    Intervals intervals = new Intervals(goal.order());
    FormulaFactory.disjuncts(goal.formula()).forEach(intervals::add);
    context.meter().charge(intervals.size());
    return Optional.of(
        intervals
            .earliestCut()
            .map(Conclusion::witness)
            .orElse(Conclusion.refuted(Derivation.ELIMINATION)));
  }
}
