package io.cutcheck.detect.rules.text;

import io.cutcheck.detect.bind.Binder;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.SymbolicGoal;
import io.cutcheck.detect.rules.possibly.PeakGoal;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.Optional;

/** Writes out the expression of a climb on sums, and hands it to the rules for peaks. */
final class WrittenPeak {
  private WrittenPeak() {}

  /** The peak itself; or open, if the windows are to find it. */
  static Optional<Conclusion> of(SymbolicGoal goal, PlanningContext context) {
    if (!goal.climbs()
        || waitsForWindows(goal)
        || goal.notes().isBounded()
        || !(goal.written() instanceof Expr.Comparison(Relation relation, Expr value, Expr to, _))
        || value.descendants().noneMatch(it -> is(Expr.Fold.SUM, it) || is(Expr.Fold.COUNT, it))) {
      return Optional.empty();
    }
    int sign = relation == Relation.GREATER ? 1 : -1;
    try {
      Term term = bind(value, goal, context);
      Conclusion found =
          context
              .nested(WriteOutRule.limitedSteps(context))
              .solve(new PeakGoal(goal.order(), term, sign));
      if (!(found instanceof Conclusion.Peak peak)) {
        return WideCounts.leftToWindows(goal, value, term, context);
      }
      goal.notes().noteBounded();
      return answers(peak, to, sign) ? Optional.of(peak) : Optional.empty();
    } catch (MemoryLimit.Exceeded | OutOfSteps _) {
      return Optional.empty();
    }
  }

  /** The windows write a large count out by stretches. If they fail, the climb comes back. */
  static boolean waitsForWindows(SymbolicGoal goal) {
    return goal.climb() == SymbolicGoal.Climb.BEFORE_WINDOWS && goal.notes().isTooLarge();
  }

  private static Term bind(Expr value, SymbolicGoal goal, PlanningContext context) {
    PlanningContext own = context.nested(context.stepsOfPasses(EngineLimits.PEAK_BINDING_PASSES));
    try {
      return new Binder(context.trace(), context.indexes())
          .bindTerm(NormalForm.of(value), own.formulas());
    } catch (MemoryLimit.Exceeded | OutOfSteps limit) {
      if (is(Expr.Fold.COUNT, value)) {
        goal.notes().noteTooLarge();
      }
      throw limit;
    }
  }

  private static boolean is(Expr.Fold fold, Expr expr) {
    return expr instanceof Expr.Aggregate it && it.fold() == fold;
  }

  /** Whether it leaves no gap, or its witness passes the threshold. */
  private static boolean answers(Conclusion.Peak peak, Expr threshold, int sign) {
    return peak.value() == peak.limit()
        || threshold instanceof Expr.IntegerLiteral number
            && Long.compare(peak.value(), number.value()) == sign;
  }
}
