package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds by how much each event changes a sum, whatever the other processes have done.
 *
 * <p>Fix a topological order. Every cut but the empty one has a last event in it, and without that
 * event it is a cut too. So by induction the sum at a cut is its first value plus the change that
 * each of its events makes, given those of lower rank (the boxes of Chang and Garg's ParaMount,
 * 2015). An {@link AddendSweep} finds those changes for one addend after another, and a {@link
 * Polynomial} adds them up. For a conservation law they all cancel. If it is broken, the earliest
 * term that is left has the events that broke it. Cost: about linear in the steps of the addends.
 */
public final class EventInduction {
  /**
   * What a sum has beyond its value at the empty cut. It is linear if there are no products; if
   * there are, only the earliest terms can be relied on.
   *
   * @param linear by process, what its events add whatever else the cut has
   * @param products sets of concurrent events that add something more, or less, together
   */
  public record Terms(List<StepFunction> linear, List<IntList> products) {}

  /** A sum with more addends than this is multiplied out, so that an event touches few of them. */
  private static final int WIDE_SUM = 8;

  private final PlanningContext context;
  private final Meter meter;
  private final AddendCompiler compiler;
  private final AddendSweep sweep;
  private final Polynomial total;

  /** On the whole run. */
  public EventInduction(PlanningContext context, Meter meter) {
    EventOrder order = context.wholeRun();
    Reachability reachability = new Reachability(order, context.clusterClocks(), meter);
    this.context = context;
    this.meter = meter;
    this.compiler = new AddendCompiler(context.linearizer(), new Crossings(meter));
    this.total = new Polynomial(order.events(), reachability);
    this.sweep = new AddendSweep(order, compiler, reachability, total, meter);
  }

  /** Empty if an addend is too hard, or the sum is far from linear. */
  public Optional<Terms> termsOf(Term sum) {

    try {
      Terms early = follow(sum, true);
      return Optional.of(
          sweep.horizon() == Integer.MAX_VALUE || !early.products().isEmpty()
              ? early
              : follow(sum, false));
    } catch (AddendCompiler.TooHard _) {
      total.drain(_ -> false);
      return Optional.empty();
    }
  }

  private Terms follow(Term sum, boolean mayStopEarly) {
    sweep.start(mayStopEarly);
    add(sum, 1, List.of());
    total.reduce();
    int[] ranks = context.wholeRun().ranks();
    return total.drain(event -> ranks[event] < sweep.horizon());
  }

  private void add(Term term, long factor, List<Term> multipliers) {
    if (term instanceof StepFunction steps && multipliers.isEmpty()) {
      meter.charge(steps.size());
      total.linear.add(steps, factor);
    } else if (term instanceof Term.Sum(long constant, List<Term.Addend> addends)) {
      total.makeRoom(addends.size());
      add(TermFactory.ONE, factor * constant, multipliers);
      addends.forEach(addend -> add(addend.term(), factor * addend.factor(), multipliers));
    } else if (term instanceof Term.Choice(Formula condition, Term then, Term otherwise)
        && (isWide(then) || isWide(otherwise))) {
      List<Term> ifTrue = with(multipliers, context.terms().indicator(condition));
      add(then, factor, ifTrue);
      add(otherwise, factor, multipliers);
      add(otherwise, -factor, ifTrue);
    } else if (term instanceof Term.Product(Term left, Term right)
        && (isWide(left) || isWide(right))) {
      add(isWide(left) ? left : right, factor, with(multipliers, isWide(left) ? right : left));
    } else if (factor != 0) {
      sweep.add(compiler.compile(term, multipliers), factor);
    }
  }

  private static boolean isWide(Term term) {
    return term instanceof Term.Sum sum && sum.addends().size() > WIDE_SUM;
  }

  private static List<Term> with(List<Term> multipliers, Term another) {
    List<Term> all = new ArrayList<>(multipliers);
    all.add(another);
    return all;
  }
}
