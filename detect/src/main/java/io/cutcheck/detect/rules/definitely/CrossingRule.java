package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * A value that no event changes by more than 1 equals a bound in just those schedules in which it
 * gets as far as the bound from the side where it starts (Mittal and Garg 2001). That turns an
 * equality into an inequality, which is the subgoal.
 */
public final class CrossingRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    if (!(goal.bound() instanceof Formula.Compare(Relation relation, Term left, Term right))
        || relation != Relation.EQUAL
        || !context.terms().areModest(left, right)) {
      return Optional.empty();
    }
    Term gap = context.terms().minus(left, right);
    if (!hasUnitSteps(gap, context)) {
      return Optional.empty();
    }
    boolean startsBelow =
        new FormulaEvaluator(context.trace(), goal.order().least()).valueOf(gap) < 0;
    Formula reached =
        context.formulas().compare(startsBelow ? Relation.AT_LEAST : Relation.AT_MOST, gap, 0);
    return switch (context.solve(new DefinitelyGoal(goal.order(), reached, context))) {
      case Conclusion.Unavoidable(_, Derivation derivation) ->
          Optional.of(
              new Conclusion.Unavoidable(
                  goal.trials().firstInSweep(), new Derivation.IntermediateValue(derivation)));
      case Conclusion.Avoided avoided -> Optional.of(avoided);
      default -> Optional.empty();
    };
  }

  private static boolean hasUnitSteps(Term term, PlanningContext context) {
    List<Term.Addend> addends = TermFactory.addends(term);
    if (addends.size() == 1 && addends.getFirst().term() instanceof Term.Extreme extreme) {
      return Math.abs(addends.getFirst().factor()) == 1
          && extreme.options().stream().allMatch(CrossingRule::movesByOne);
    }
    return context
        .linear(new Formula.Compare(Relation.EQUAL, term, TermFactory.ZERO))
        .filter(sum -> sum.parts().stream().allMatch(StepFunction::movesByOne))
        .isPresent();
  }

  private static boolean movesByOne(Term.Option option) {
    return option.guard() instanceof Formula.Truth
        && (option.value() instanceof Term.Constant
            || option.value() instanceof StepFunction value && value.movesByOne());
  }
}
