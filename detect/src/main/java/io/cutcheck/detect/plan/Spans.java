package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.Subformulas;
import io.cutcheck.detect.formula.Substitution;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.formula.TermRange;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.query.Relation;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds how far the wide sums in a non-linear formula really go. A count of 512 processes may have
 * any of 513 values for all that the formula knows, but two flows give its least and greatest at
 * any cut. Comparisons that those settle are folded, and a sum with few values is split by value.
 * Both keep the meaning at every cut of the order.
 */
final class Spans {
  private static final int MOST_SUMS = 4;
  private static final int MOST_VALUES_SPLIT = 4;

  private final EventOrder order;
  private final Workbench bench;
  private final Map<Term, TermRange> spans = new LinkedHashMap<>();

  /** Apart from the workbench's, because what it knows holds only in this order. */
  private final FormulaFactory informed;

  private final Map<Formula, Formula> done = new IdentityHashMap<>();

  private Spans(EventOrder order, Workbench bench) {
    this.order = order;
    this.bench = bench;
    this.informed = new FormulaFactory(bench.formulas.meter());
  }

  /** The very same normalised formula, if nothing in it could be made simpler. */
  static Formula simplify(EventOrder order, Workbench bench, Formula formula) {
    List<Term> sums =
        Subformulas.within(formula).stream()
            .filter(Spans::isNonLinear)
            .flatMap(whole -> Subformulas.of(whole).stream())
            .filter(Spans::isWideSum)
            .map(Term.class::cast)
            .limit(MOST_SUMS)
            .toList();
    Spans spans = new Spans(order, bench);
    sums.forEach(spans::measure);
    return spans.spans.isEmpty() ? formula : spans.split(spans.fold(formula));
  }

  private static boolean isNonLinear(Object part) {
    return part instanceof Term && !(part instanceof Term.Sum);
  }

  /** Whether this is a linear sum of more than two processes' values, or of messages. */
  static boolean isWideSum(Object part) {
    return part instanceof InFlightSum
        || part instanceof Term.Sum sum
            && sum.addends().stream().allMatch(Linearizer::isLinear)
            && (sum.addends().size() > 2
                || Subformulas.of(sum).stream().anyMatch(Spans::isWideSum));
  }

  private void measure(Term sum) {
    TermRange span = spans.get(sum);
    if (span == null) {
      OptionalLong least = extreme(sum, Relation.AT_MOST);
      OptionalLong greatest = extreme(sum, Relation.AT_LEAST);
      if (least.isEmpty() || greatest.isEmpty()) {
        return;
      }
      span = new TermRange(least.getAsLong(), greatest.getAsLong());
      spans.put(sum, span);
    }
    informed.terms().confine(sum, span);
  }

  private OptionalLong extreme(Term sum, Relation direction) {
    LinearConstraint linear =
        bench.linears.of(new Formula.Compare(direction, sum, TermFactory.ZERO)).orElse(null);
    if (linear == null || !SumSolver.accepts(linear)) {
      return OptionalLong.empty();
    }
    bench.spend(Workbench.PASSES_PER_FLOW);
    return OptionalLong.of(
        new FormulaEvaluator(bench.trace, bench.sums.heaviestCut(order, linear)).valueOf(sum));
  }

  private Formula fold(Formula formula) {
    Formula result = done.get(formula);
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
      done.put(formula, result);
    }
    return result;
  }

  private Formula fold(boolean all, List<Formula> parts, Formula whole) {
    return parts.stream().allMatch(part -> fold(part) == part)
        ? whole
        : bench.formulas.join(all, parts.stream().map(this::fold).toList());
  }

  private Formula split(Formula formula) {
    for (Map.Entry<Term, TermRange> entry : spans.entrySet()) {
      TermRange span = entry.getValue();
      if (span.greatest() - span.least() < MOST_VALUES_SPLIT) {
        return bench.normaliser.normalise(
            bench.formulas.any(
                LongStream.rangeClosed(span.least(), span.greatest())
                    .mapToObj(value -> withValue(formula, entry.getKey(), value))
                    .toList()));
      }
    }
    return formula;
  }

  private Formula withValue(Formula formula, Term sum, long value) {
    Term.Constant constant = new Term.Constant(value);
    return bench.formulas.and(
        bench.formulas.compare(Relation.EQUAL, sum, constant),
        new Substitution(bench.formulas, term -> sum.equals(term) ? constant : null).in(formula));
  }
}
