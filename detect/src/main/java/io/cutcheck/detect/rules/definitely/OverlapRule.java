package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.interval.IntervalOverlap;
import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * A conjunction of local conditions is unavoidable exactly if some true intervals, one for each
 * process, overlap in every schedule (Garg and Waldecker 1996). With other conjuncts beside them, a
 * schedule that avoids the local ones still avoids the whole. Cost: about one pass.
 */
public final class OverlapRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    List<StepFunction> locals = localsOf(goal.formula());
    int conjuncts = FormulaFactory.conjuncts(goal.formula()).size();
    if (locals.isEmpty() || conjuncts == 1) {
      return Optional.empty();
    }
    return Optional.of(decide(goal, locals, context))
        .filter(
            conclusion -> conclusion instanceof Conclusion.Avoided || locals.size() == conjuncts);
  }

  /** The conclusion for the conjunction of these conditions, which are of different processes. */
  static Conclusion decide(
      DefinitelyGoal goal, List<StepFunction> locals, PlanningContext context) {
    context.meter().charge(locals.stream().mapToLong(StepFunction::size).sum());
    context.chargePasses(goal.order(), 1);
    return switch (IntervalOverlap.of(goal.order(), locals, context.meter())) {
      case IntervalOverlap.Unavoidable(Passage passage) ->
          goal.trueThroughout(passage, Derivation.BOUNDS);
      case IntervalOverlap.Avoided avoided -> Conclusion.avoided(avoided.schedule());
    };
  }

  /** The conjuncts that are about one process. */
  static List<StepFunction> localsOf(Formula conjunction) {
    return FormulaFactory.conjuncts(conjunction).stream()
        .filter(Formula.Local.class::isInstance)
        .map(part -> ((Formula.Local) part).holds())
        .toList();
  }
}
