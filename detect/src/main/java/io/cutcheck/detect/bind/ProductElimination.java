package io.cutcheck.detect.bind;

import static io.cutcheck.detect.bind.EventPolynomial.NO_EVENT;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Makes a long sum linear, where each addend multiplies conditions on two processes. "Money that is
 * debited here and not yet credited there" is such a sum. Written as an {@link EventPolynomial},
 * its products of two events go in one of two ways: they cancel, as for the two sides of a
 * transfer, or one event precedes the other, so that the product is the later event at every
 * consistent cut. A linear sum can then be bounded by a flow.
 */
final class ProductElimination {
  /** Fewer products than this are left to the rules that split into cases. */
  private static final int LEAST_PRODUCTS = 32;

  private static final int WORK_PER_ADDEND = 200;
  private static final double LARGEST_TOTAL = 0x1p60;

  private final Supplier<ClusterClocks> clocks;
  private final Events events;
  private final FormulaFactory formulas;
  private Reachability reachability;

  ProductElimination(Events events, FormulaFactory formulas, Supplier<ClusterClocks> clocks) {
    this.clocks = clocks;
    this.events = events;
    this.formulas = formulas;
  }

  static boolean mayHelp(Term left, Term right) {
    return products(left) + products(right) >= LEAST_PRODUCTS;
  }

  private static long products(Term term) {
    return term instanceof Term.Sum sum && sum.addends().size() >= LEAST_PRODUCTS / 2
        ? sum.addends().stream().filter(ProductElimination::isProduct).count()
        : 0;
  }

  private static boolean isProduct(Addend addend) {
    return addend.term() instanceof Term.Choice || addend.term() instanceof Term.Product;
  }

  /**
   * A term that equals the sum at every consistent cut; the sum itself, unless at least half of its
   * products go. The sum is {@linkplain TermFactory#areModest modest}.
   */
  Term of(Term sum) {
    List<Addend> rest = new ArrayList<>();
    Long2LongLinkedOpenHashMap coefficients = new Long2LongLinkedOpenHashMap();
    double total = 0;
    for (Addend addend : TermFactory.addends(sum)) {
      formulas.meter().charge(WORK_PER_ADDEND);
      EventPolynomial small = isProduct(addend) ? EventPolynomial.of(addend.term(), events) : null;
      if (small == null) {
        rest.add(addend);
        continue;
      }
      for (int at = 0; at < small.size(); at++) {
        total += Math.abs((double) addend.factor() * small.coefficientAt(at));
        coefficients.addTo(small.monomialAt(at), addend.factor() * small.coefficientAt(at));
      }
    }
    if (total > LARGEST_TOTAL) {
      return sum;
    }
    Accumulator result = new Accumulator(Fold.SUM, formulas);
    long productsLeft = rest.stream().filter(ProductElimination::isProduct).count();
    for (Long2LongMap.Entry entry : coefficients.long2LongEntrySet()) {
      if (entry.getLongValue() != 0) {
        productsLeft += add(entry.getLongKey(), entry.getLongValue(), result) ? 0 : 1;
        if (2 * productsLeft > TermFactory.addends(sum).size() - rest.size()) {
          return sum;
        }
      }
    }
    rest.add(new Addend(1, result.term()));
    return formulas.terms().sum(TermFactory.constantOf(sum), rest);
  }

  /** False if it stays a product. */
  private boolean add(long monomial, long coefficient, Accumulator into) {
    int first = EventPolynomial.firstEvent(monomial);
    int second = EventPolynomial.secondEvent(monomial);
    if (second == NO_EVENT) {
      into.add(Formula.TRUE, new Term.Constant(coefficient));
      return true;
    }
    int later =
        first == NO_EVENT || precedes(first, second)
            ? second
            : precedes(second, first) ? first : NO_EVENT;
    if (later == NO_EVENT) {
      into.add(formulas.and(isIn(first), isIn(second)), new Term.Constant(coefficient));
      return false;
    }
    into.addFrom(events.processOf(later), events.numberOf(later), coefficient);
    return true;
  }

  private Formula isIn(int event) {
    int[] starts = {0, events.numberOf(event)};
    return new Formula.Local(new StepFunction(events.processOf(event), starts, new long[] {0, 1}));
  }

  private boolean precedes(int earlier, int later) {
    if (reachability == null) {
      ClusterClocks clusters = clocks.get();
      reachability = new Reachability(clusters.order(), clusters, formulas.meter());
    }
    return reachability.isBefore(
        events.processOf(earlier),
        events.numberOf(earlier),
        events.processOf(later),
        events.numberOf(later));
  }
}
