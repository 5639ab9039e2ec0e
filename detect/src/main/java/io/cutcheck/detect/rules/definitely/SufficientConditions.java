package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Footprint;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Normaliser;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.Relation;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Conjunctions of local conditions that imply a formula. If one of them is unavoidable, so is the
 * formula. Where there is none to offer, the answer is false, which implies everything.
 */
final class SufficientConditions {
  private static final int MOST_PARTS = 20_000;

  private final PlanningContext context;
  private final FormulaFactory formulas;

  SufficientConditions(PlanningContext context) {
    this.context = context;
    this.formulas = context.formulas();
  }

  /** Every process does at least as well as it does at this cut, where the formula is true. */
  Formula asAt(int[] cut, Formula formula) {
    formulas.meter().charge(Normaliser.STEPS_PER_REWRITE);
    return switch (formula) {
      case Formula.Truth _, Formula.Local _ -> formula;
      case Formula.All(List<Formula> parts) ->
          formulas.all(parts.stream().map(part -> asAt(cut, part)).toList());
      case Formula.Any(List<Formula> parts) ->
          asAt(
              cut,
              parts.stream().filter(part -> context.isTrue(part, cut)).findFirst().orElseThrow());
      case Formula.Compare _ -> {
        ToLongFunction<StepFunction> value = steps -> steps.valueAt(cut[steps.process()]);
        Optional<LinearConstraint> linear = context.linear(formula);
        yield linear.isPresent()
            ? each(
                linear.get().parts(),
                linear.get().exact() ? Relation.EQUAL : Relation.AT_LEAST,
                value)
            : Footprint.of(formula, MOST_PARTS)
                .map(read -> each(read, Relation.EQUAL, value))
                .orElse(Formula.FALSE);
      }
    };
  }

  /** Every process does its best, as at a barrier that a count asks most of them to reach. */
  Formula atBest(Formula formula) {
    if (formula instanceof Formula.Local) {
      return formula;
    }
    if (formula instanceof Formula.All(List<Formula> parts)) {
      return formulas.all(parts.stream().map(this::atBest).toList());
    }
    return context
        .linear(formula)
        .filter(linear -> !linear.exact() && linear.ceiling() >= linear.bound())
        .map(linear -> each(linear.parts(), Relation.AT_LEAST, steps -> steps.range().greatest()))
        .orElse(Formula.FALSE);
  }

  private Formula each(
      List<StepFunction> values, Relation relation, ToLongFunction<StepFunction> bound) {
    return formulas.all(
        values.stream()
            .map(steps -> formulas.compare(relation, steps, bound.applyAsLong(steps)))
            .toList());
  }
}
