package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Substitution;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.sum.WeightedSum;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.Optional;

/**
 * Finds how far the wide sums in a non-linear formula really go. A count of 512 processes may have
 * any of 513 values for all that the formula knows, but two flows give its least and greatest at
 * any cut. Comparisons that those settle are folded, and a sum with few values is split by value.
 * Both keep the meaning at every cut of the order. Cost: two flows a sum, and a subgoal a value.
 */
public final class SumRangeRule implements Rule<RemainderGoal> {
  private static final int MOST_VALUES_SPLIT = 4;

  @Override
  public Optional<Conclusion> apply(RemainderGoal goal, PlanningContext context) {
    SumRanges ranges = new SumRanges(goal.order(), context);
    Subformulas.within(goal.formula()).stream()
        .filter(part -> part instanceof Term && !(part instanceof Term.Sum))
        .flatMap(nonLinear -> Subformulas.of(nonLinear).stream())
        .filter(Linearizer::isWideSum)
        .limit(EngineLimits.SPANNED_SUMS)
        .forEach(sum -> ranges.measure((Term) sum));
    Formula folded = ranges.fold(goal.formula());
    PossiblyGoal simpler = new PossiblyGoal(goal.order(), folded, context);
    Optional<Term> narrow = ranges.firstWithAtMost(MOST_VALUES_SPLIT);
    if (narrow.isEmpty() && folded == goal.formula()) {
      return Optional.empty();
    }
    Conclusion conclusion =
        narrow.isEmpty() || folded instanceof Formula.Truth
            ? context.solve(simpler)
            : byValue(narrow.get(), ranges.of(narrow.get()), simpler, context);
    return conclusion instanceof Conclusion.Open
        ? Optional.empty()
        : Optional.of(conclusion.under(rest -> new Derivation.SumBounds(ranges.evidence(), rest)));
  }

  /** Splits on the least value of the range first. */
  private static Conclusion byValue(
      Term sum, Range range, PossiblyGoal goal, PlanningContext context) {
    long value = range.least();
    Conclusion least = context.solve(goal.about(withValue(goal.formula(), sum, value, context)));
    if (value == range.greatest() || least instanceof Conclusion.Witness) {
      return least;
    }
    Conclusion others = byValue(sum, new Range(value + 1, range.greatest()), goal, context);
    if (!(least instanceof Conclusion.Refuted(Derivation below))) {
      return others instanceof Conclusion.Witness ? others : least;
    }
    WeightedSum above =
        new WeightedSum(
            context
                .linear(new Formula.Compare(Relation.GREATER, sum, new Term.Constant(value)))
                .orElseThrow());
    long id = above.id(context.trace().events());
    return others.under(atLeast -> new Derivation.SumSplit(id, above.threshold(), below, atLeast));
  }

  private static Formula withValue(Formula formula, Term sum, long value, PlanningContext context) {
    FormulaFactory formulas = context.formulas();
    Term.Constant constant = new Term.Constant(value);
    Formula fixed =
        new Substitution(formulas, term -> sum.equals(term) ? constant : null).in(formula);
    return context
        .normaliser()
        .normalise(formulas.and(formulas.compare(Relation.EQUAL, sum, constant), fixed));
  }
}
