package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.formula.TermRange;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.pair.ExclusionCheck;
import io.cutcheck.detect.pair.Intervals;
import io.cutcheck.detect.plan.Finding.Open;
import io.cutcheck.detect.plan.Finding.Refuted;
import io.cutcheck.detect.plan.Finding.Witness;
import io.cutcheck.detect.sum.ExactSumSearch;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.query.Relation;
import java.util.List;
import java.util.Optional;

/** Plans {@code possibly} for one normalised comparison that reads more than two processes. */
final class Comparisons {

  private static final int EVENTS_PER_RARE_INTERVAL = 64;

  private final EventOrder order;
  private final Workbench bench;
  private final Possibly possibly;

  Comparisons(EventOrder order, Workbench bench, Possibly possibly) {
    this.order = order;
    this.bench = bench;
    this.possibly = possibly;
  }

  Finding find(Formula.Compare comparison) {
    if (!(comparison.right() instanceof Term.Constant(long bound))
        || !bench.formulas.terms().areModest(comparison.left(), comparison.right())) {
      return new Open(
          order, comparison, "it compares numbers too large to take one from the other");
    }
    Optional<LinearConstraint> linear = bench.linears.of(comparison);
    if (linear.isEmpty()) {
      return new Open(
          order,
          comparison,
          "it multiplies, divides or nests values of more than two processes, or of messages");
    }
    if (linear.get().exact()) {
      return equality(comparison, bound, linear.get());
    }
    int sign = comparison.relation() == Relation.AT_LEAST ? 1 : -1;
    return byChain(comparison, sign, bound).orElseGet(() -> byFlow(comparison, linear.get()));
  }

  /** If one addend can't do it alone, two must be above their least at once: mutual exclusion. */
  private Optional<Finding> byChain(Formula.Compare comparison, int sign, long bound) {
    TermFactory terms = bench.formulas.terms();
    long need = sign * bound - terms.rangeOf(comparison.left()).times(sign).least();
    List<Addend> addends = TermFactory.addends(comparison.left());
    if (!addends.stream().allMatch(addend -> eachFallsShort(need, sign, addend))) {
      return Optional.empty();
    }
    long size = addends.stream().mapToLong(addend -> sizeOf(addend.term())).sum();
    if (size > order.events().count() / EVENTS_PER_RARE_INTERVAL
        && !addends.stream()
            .allMatch(addend -> bench.normaliser.leapsBy(Math.ceilDiv(need, 2), sign, addend))) {
      return Optional.empty();
    }
    Intervals intervals = new Intervals(order);
    addends.forEach(addend -> intervals.add(bench.normaliser.offWorst(sign, addend)));
    Optional<int[]> cut = ExclusionCheck.cutInTwo(intervals);
    return cut.isEmpty() || bench.isTrue(comparison, cut.get())
        ? Optional.of(Finding.of(Method.CHAIN, cut))
        : Optional.empty();
  }

  /** Whether the addend is made of intervals, none of which raises it by as much as is needed. */
  private static boolean eachFallsShort(long need, int sign, Addend addend) {
    long factor = sign * addend.factor();
    if (addend.term() instanceof InFlightSum flight) {
      return factor > 0 && flight.lightest() > 0 && factor * flight.heaviest() < need;
    }
    TermRange range = ((StepFunction) addend.term()).range().times(factor);
    return range.greatest() - range.least() < need;
  }

  private static int sizeOf(Term term) {
    return term instanceof InFlightSum flight ? flight.size() : ((StepFunction) term).size();
  }

  private Finding byFlow(Formula comparison, LinearConstraint linear) {
    if (linear.ceiling() < linear.bound()) {
      return Finding.refuted(Method.BOUNDS);
    }
    if (!SumSolver.accepts(linear)) {
      return new Open(order, comparison, "its sum changes by more than 64 bits can count");
    }
    bench.spend(Workbench.PASSES_PER_FLOW);
    Optional<int[]> cut = bench.sums.cutReaching(order, linear);
    if (cut.isEmpty() && bench.proving) {
      bench.flows.add(bench.sums.flowBelow(order, linear));
    }
    return Finding.of(Method.SUM, cut);
  }

  private Finding equality(Formula.Compare comparison, long bound, LinearConstraint linear) {
    Finding high = possibly.find(bench.normaliser.reaches(1, comparison.left(), bound));
    if (high instanceof Refuted) {
      return high;
    }
    Finding low = possibly.find(bench.normaliser.reaches(-1, comparison.left(), bound));
    if (low instanceof Refuted) {
      return low;
    }
    Optional<int[]> cut =
        high instanceof Witness above && low instanceof Witness below
            ? ExactSumSearch.between(order, linear, above.cut(), below.cut())
            : Optional.empty();
    return cut.isPresent()
        ? Finding.witness(Method.SUM, cut.get())
        : new Open(
            order,
            comparison,
            "it asks for an exact sum, which one event can change by more than 1");
  }
}
