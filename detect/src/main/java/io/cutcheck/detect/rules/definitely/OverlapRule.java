package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Normaliser;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.interval.IntervalOverlap;
import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.rules.possibly.PossiblyGoal;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A conjunction of local conditions is unavoidable exactly if some true intervals, one for each
 * process, overlap in every schedule (Garg and Waldecker 1996). Cost: about one pass.
 */
public enum OverlapRule implements Rule<DefinitelyGoal> {
  /** With other conjuncts beside them, a schedule that avoids the local ones avoids the whole. */
  OF_CONJUNCTS,

  /**
   * If something that implies one disjunct is unavoidable, so is the whole. For a sum, that is
   * every process at its best, as at a barrier that a count asks most of them to reach.
   */
  OF_A_DISJUNCT,
  /** The same, for as long as a few passes take. */
  OF_AN_EARLY_DISJUNCT,

  /** Likewise for every process being as it is at some true cut, as when all agree on a value. */
  AS_AT_A_TRUE_CUT,

  /**
   * The same at each cut of the run's own order that turns true. That passes all that is
   * unavoidable.
   */
  AS_AT_RARE_EVENTS;

  private static final int FEW_PASSES = 8;
  private static final int MOST_PARTS = 20_000;

  @Override
  public Optional<Conclusion> apply(DefinitelyGoal goal, PlanningContext context) {
    if (this == OF_CONJUNCTS) {
      return goal.formula() instanceof Formula.All
          ? decide(goal.formula(), goal, context)
          : Optional.empty();
    }
    if (this == AS_AT_A_TRUE_CUT || this == AS_AT_RARE_EVENTS) {
      Function<int[], Optional<Conclusion>> attempt =
          cut ->
              decide(asAt(cut, goal.formula(), context), goal, context)
                  .filter(Conclusion.Unavoidable.class::isInstance);
      if (this == AS_AT_RARE_EVENTS) {
        return goal.firstOf(
            goal.rareTurns().stream().limit(EngineLimits.OVERLAP_TURNS).toList(),
            EngineLimits.BOTTLENECK_PASSES,
            event -> attempt.apply(goal.order().cutAt(goal.order().ranks()[event] + 1)));
      }
      return goal.trials()
          .witness()
          .flatMap(attempt)
          .or(
              () ->
                  context.solve(new PossiblyGoal(goal.order(), goal.formula(), context))
                          instanceof Conclusion.Witness(int[] cut, _)
                      ? attempt.apply(cut)
                      : Optional.empty());
    }
    return goal.firstOf(
        FormulaFactory.disjuncts(goal.formula()).stream()
            .limit(EngineLimits.OVERLAP_DISJUNCTS)
            .toList(),
        this == OF_A_DISJUNCT ? EngineLimits.OVERLAP_PASSES : FEW_PASSES,
        part ->
            decide(atBest(part, context), goal, context)
                .filter(Conclusion.Unavoidable.class::isInstance));
  }

  private static Optional<Conclusion> decide(
      Formula conjunction, DefinitelyGoal goal, PlanningContext context) {
    List<StepFunction> locals = localsOf(conjunction);
    if (locals.isEmpty()) {
      return Optional.empty();
    }
    context.meter().charge(locals.stream().mapToLong(StepFunction::size).sum());
    context.chargePasses(goal.order(), 1);
    return switch (IntervalOverlap.of(goal.order(), locals, context.meter())) {
      case IntervalOverlap.Unavoidable(Passage passage) ->
          locals.size() == FormulaFactory.conjuncts(conjunction).size()
              ? Optional.of(goal.trueThroughout(passage, Derivation.BOUNDS))
              : Optional.empty();
      case IntervalOverlap.Avoided avoided -> Optional.of(Conclusion.avoided(avoided.schedule()));
    };
  }

  /**
   * A conjunction of local conditions that implies the formula; false if there is none to offer.
   */
  private static Formula atBest(Formula formula, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    if (formula instanceof Formula.Local) {
      return formula;
    }
    if (formula instanceof Formula.All(List<Formula> parts)) {
      return formulas.all(parts.stream().map(part -> atBest(part, context)).toList());
    }
    return context
        .linear(formula)
        .filter(sum -> !sum.exact() && sum.ceiling() >= sum.bound())
        .map(sum -> each(sum.parts(), Relation.AT_LEAST, it -> it.range().greatest(), formulas))
        .orElse(Formula.FALSE);
  }

  /** As {@link #atBest}, with every process doing as well as it does at this true cut. */
  private static Formula asAt(int[] cut, Formula formula, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    context.meter().charge(Normaliser.STEPS_PER_REWRITE);
    ToLongFunction<StepFunction> value = steps -> steps.valueAt(cut[steps.process()]);
    return switch (formula) {
      case Formula.Truth _, Formula.Local _ -> formula;
      case Formula.All(List<Formula> parts) ->
          formulas.all(parts.stream().map(part -> asAt(cut, part, context)).toList());
      case Formula.Any(List<Formula> parts) ->
          asAt(
              cut,
              parts.stream().filter(it -> context.isTrue(it, cut)).findFirst().orElseThrow(),
              context);
      case Formula.Compare _ ->
          context
              .linear(formula)
              .map(
                  sum ->
                      each(
                          sum.parts(),
                          sum.exact() ? Relation.EQUAL : Relation.AT_LEAST,
                          value,
                          formulas))
              .or(
                  () ->
                      Subformulas.localValues(formula, MOST_PARTS)
                          .map(read -> each(read, Relation.EQUAL, value, formulas)))
              .orElse(Formula.FALSE);
    };
  }

  private static Formula each(
      List<StepFunction> values,
      Relation relation,
      ToLongFunction<StepFunction> bound,
      FormulaFactory formulas) {
    return formulas.all(
        values.stream().map(it -> formulas.compare(relation, it, bound.applyAsLong(it))).toList());
  }

  /** The conjuncts that are about one process. */
  static List<StepFunction> localsOf(Formula conjunction) {
    return FormulaFactory.conjuncts(conjunction).stream()
        .filter(Formula.Local.class::isInstance)
        .map(part -> ((Formula.Local) part).holds())
        .toList();
  }
}
