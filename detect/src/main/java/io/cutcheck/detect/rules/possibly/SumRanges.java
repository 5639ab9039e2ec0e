package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.detect.sum.WeightedSum;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.SumBound;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** The exact ranges of some linear sums over the cuts of an order, and what they settle. */
final class SumRanges {
  private final EventOrder order;
  private final PlanningContext context;
  private final Map<Term, Range> ranges = new LinkedHashMap<>();
  private final List<SumBound> evidence = new ArrayList<>();

  /** Apart from the context's factory, because what it knows holds only in this order. */
  private final FormulaFactory informed;

  private final Map<Formula, Formula> folded = new IdentityHashMap<>();

  SumRanges(EventOrder order, PlanningContext context) {
    this.order = order;
    this.context = context;
    this.informed = new FormulaFactory(context.meter());
  }

  /** Finds the sum's range, unless it is too large for a flow. Call this before {@link #fold}. */
  void measure(Term sum) {
    if (!ranges.containsKey(sum)) {
      OptionalLong least = extreme(sum, Relation.AT_MOST);
      OptionalLong greatest = extreme(sum, Relation.AT_LEAST);
      if (least.isEmpty() || greatest.isEmpty()) {
        return;
      }
      ranges.put(sum, new Range(least.getAsLong(), greatest.getAsLong()));
    }
    informed.terms().confine(sum, ranges.get(sum));
  }

  Range of(Term sum) {
    return ranges.get(sum);
  }

  Optional<Term> firstWithAtMost(int values) {
    return ranges.keySet().stream()
        .filter(it -> of(it).greatest() - of(it).least() < values)
        .findFirst();
  }

  List<SumBound> evidence() {
    return evidence;
  }

  private OptionalLong extreme(Term term, Relation direction) {
    LinearConstraint constraint =
        context.linear(new Formula.Compare(direction, term, TermFactory.ZERO)).orElse(null);
    if (constraint == null || !WeightedSum.fits(constraint)) {
      return OptionalLong.empty();
    }
    WeightedSum sum = new WeightedSum(constraint);
    int[] cut = context.sums().heaviestCut(order, sum, context.meter());
    SumSolver.Result beyond =
        context.sums().reach(order, sum, sum.weightAt(cut) + 1, context.meter());
    evidence.add(((SumSolver.Bounded) beyond).bound());
    return OptionalLong.of(new FormulaEvaluator(context.trace(), cut).valueOf(term));
  }

  /** The very same formula, if the ranges settle none of its comparisons. */
  Formula fold(Formula formula) {
    Formula result = folded.get(formula);
    if (result == null) {
      result =
          switch (formula) {
            case Formula.Compare(Relation relation, Term left, Term right)
                when informed.compare(relation, left, right) instanceof Formula.Truth truth ->
                truth;
            case Formula.All(List<Formula> parts) -> fold(true, parts, formula);
            case Formula.Any(List<Formula> parts) -> fold(false, parts, formula);
            default -> formula;
          };
      folded.put(formula, result);
    }
    return result;
  }

  private Formula fold(boolean all, List<Formula> parts, Formula whole) {
    context.meter().charge(parts.size());
    return ranges.isEmpty() || parts.stream().allMatch(part -> fold(part) == part)
        ? whole
        : context.formulas().join(all, parts.stream().map(this::fold).toList());
  }
}
