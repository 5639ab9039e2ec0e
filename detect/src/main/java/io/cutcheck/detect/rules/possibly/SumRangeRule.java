package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.SumBound;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds how far the wide sums in a non-linear comparison really go. A count of 512 processes may
 * have any of 513 values for all that the formula knows, but two flows give its least and greatest
 * at any cut. Those may refute it. Cost: two flows a sum.
 */
public final class SumRangeRule implements Rule<PossiblyGoal> {
  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    if (!(goal.formula() instanceof Formula.Compare(Relation relation, Term left, Term right))) {
      return Optional.empty();
    }
    // Apart from the context's factory, because what it knows holds only in this order.
    FormulaFactory informed = new FormulaFactory(context.meter(), context.trace().events().count());
    List<SumBound> evidence = new ArrayList<>();
    for (Term sum : wideSumsIn(goal.formula())) {
      rangeOf(sum, goal.order(), context, evidence)
          .ifPresent(range -> informed.terms().confine(sum, range));
    }
    return Formula.FALSE.equals(informed.compare(relation, left, right))
        ? Optional.of(Conclusion.refuted(new Derivation.SumBounds(evidence, Derivation.BOUNDS)))
        : Optional.empty();
  }

  private static List<Term> wideSumsIn(Formula formula) {
    return Subformulas.within(formula).stream()
        .filter(part -> part instanceof Term && !(part instanceof Term.Sum))
        .flatMap(nonLinear -> Subformulas.of(nonLinear).stream())
        .filter(Linearizer::isWideSum)
        .limit(EngineLimits.SPANNED_SUMS)
        .distinct()
        .map(Term.class::cast)
        .toList();
  }

  /** Adds the evidence for both ends. Empty if the sum is too large for a flow. */
  private static Optional<Range> rangeOf(
      Term term, EventOrder order, PlanningContext context, List<SumBound> evidence) {
    Formula comparison = new Formula.Compare(Relation.AT_LEAST, term, TermFactory.ZERO);
    LinearConstraint linear = context.linear(comparison).filter(WeightedSum::fits).orElse(null);
    if (linear == null) {
      return Optional.empty();
    }
    WeightedSum rising = new WeightedSum(linear, order.events());
    List<Long> ends = new ArrayList<>();
    for (WeightedSum sum : List.of(rising.negated(), rising)) {
      MaximumClosure.Maximum most = new MaximumClosure(order, sum, context.meter()).maximum();
      evidence.add(most.beyond().bounding(sum, most.weight()));
      ends.add(new FormulaEvaluator(context.trace(), most.cut()).valueOf(term));
    }
    return Optional.of(new Range(ends.getFirst(), ends.getLast()));
  }
}
