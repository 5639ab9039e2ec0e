package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Normaliser;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.rules.possibly.PossiblyGoal;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The intermediate value argument, for any conjunction. Let its <em>goal</em> be the parts that are
 * false at the start. If the goal is unavoidable, each schedule has a first cut where it is true,
 * and one event has just made it so: a sum has only just passed its bound, or a process has just
 * entered a true state. If the other parts can't be false at such a cut, the whole is unavoidable.
 */
public final class FirstTimeRule implements Rule<DefinitelyGoal> {
  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    PlanningContext limited = context.nested(context.stepsOfPasses(EngineLimits.FIRST_TIME_PASSES));
    return FormulaFactory.disjuncts(goal.formula()).stream()
        .limit(EngineLimits.FIRST_TIME_DISJUNCTS)
        .flatMap(disjunct -> decide(disjunct, goal, limited).stream())
        .findFirst();
  }

  private static Optional<Conclusion> decide(
      Formula conjunction, DefinitelyGoal whole, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    EventOrder order = whole.order();
    FormulaEvaluator start = new FormulaEvaluator(context.trace(), order.least());
    Map<Boolean, List<Formula>> byTruth =
        FormulaFactory.conjuncts(conjunction).stream()
            .flatMap(part -> asInequalities(part, context))
            .collect(Collectors.partitioningBy(start::isTrue));
    if (byTruth.get(true).isEmpty() || byTruth.get(false).isEmpty()) {
      return Optional.empty();
    }
    Formula goal = formulas.all(byTruth.get(false));
    Formula missed =
        formulas.and(justMet(goal, context), context.negation(formulas.all(byTruth.get(true))));
    Conclusion conclusion = context.solve(new PossiblyGoal(order, missed, context));
    if (!(conclusion instanceof Conclusion.Refuted)) {
      conclusion = context.solve(new PossiblyGoal(order, formulas.and(goal, missed), context));
    }
    if (conclusion instanceof Conclusion.Refuted(Derivation neverMissed)
        && context.solve(new DefinitelyGoal(order, goal, context))
            instanceof Conclusion.Unavoidable(_, Derivation reached)) {
      Derivation derivation =
          new Derivation.FirstTime(context.processesOf(conjunction), reached, neverMissed);
      return Optional.of(new Conclusion.Unavoidable(whole.trials().firstInSweep(), derivation));
    }
    return Optional.empty();
  }

  private static Stream<Formula> asInequalities(Formula part, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    return part instanceof Formula.Compare(Relation relation, Term left, Term right)
            && relation == Relation.EQUAL
        ? Stream.of(Relation.AT_LEAST, Relation.AT_MOST)
            .map(half -> context.normaliser().normalise(formulas.compare(half, left, right)))
        : Stream.of(part);
  }

  /** True at each cut where the formula is true, and was false one event earlier. */
  private static Formula justMet(Formula formula, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    formulas.meter().charge(Normaliser.STEPS_PER_REWRITE);
    return switch (formula) {
      case Formula.Truth _ -> Formula.FALSE;
      case Formula.Local(StepFunction holds) ->
          FormulaFactory.of(TermFactory.of(firstStates(holds, context)));
      case Formula.All(List<Formula> parts) -> formulas.any(eachJustMet(parts, context));
      case Formula.Any(List<Formula> parts) -> formulas.any(eachJustMet(parts, context));
      case Formula.Compare comparison -> justPassed(comparison, context);
    };
  }

  private static List<Formula> eachJustMet(List<Formula> parts, PlanningContext context) {
    return parts.stream().map(part -> justMet(part, context)).toList();
  }

  private static StepFunction firstStates(StepFunction holds, PlanningContext context) {
    context.formulas().memory().keep(2L * holds.size());
    StepFunction.Builder first =
        new StepFunction.Builder().start(holds.process(), 2 * holds.size());
    int lastState = context.trace().events().countOf(holds.process());
    for (int step = 1; step < holds.size(); step++) {
      int state = holds.start(step);
      first.set(state, holds.value(step));
      if (state < lastState && state + 1 < holds.end(step)) {
        first.set(state + 1, 0);
      }
    }
    return first.build();
  }

  private static Formula justPassed(Formula.Compare comparison, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    LinearConstraint sum =
        context.linear(comparison).filter(linear -> !linear.exact()).orElse(null);
    if (sum == null) {
      return comparison;
    }
    long rise = 0;
    List<Term.Addend> addends = new ArrayList<>();
    for (StepFunction part : sum.parts()) {
      addends.add(new Term.Addend(1, part));
      for (int step = 1; step < part.size(); step++) {
        rise = Math.max(rise, part.value(step) - part.value(step - 1));
      }
    }
    return (double) rise + Math.abs(sum.bound()) < 0x1p62
        ? context
            .normaliser()
            .normalise(
                formulas.compare(
                    Relation.LESS, formulas.terms().sum(0, addends), sum.bound() + rise))
        : comparison;
  }
}
