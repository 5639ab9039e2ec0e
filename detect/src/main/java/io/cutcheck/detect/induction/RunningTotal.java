package io.cutcheck.detect.induction;

import io.cutcheck.detect.bind.AddendSink;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Multiplies out the addends that are products of a few short step functions, as nearly all those
 * of a law are, and adds them to a {@link Polynomial} as they come. One step of each function makes
 * a <em>box</em>: the cuts that have some events and lack others. Cost: a few steps for each box.
 */
public final class RunningTotal implements AddendSink {
  private static final int MOST_FACTORS = 8;
  private static final int MOST_BOXES = 64;
  private static final int STEPS_PER_TERM = 12;

  /** After so many pairs with no message between them, only one in so many is looked at. */
  private static final int PATIENCE = 61;

  private final Events events;
  private final Edges needs;
  private final FormulaFactory formulas;
  private final Reachability reachability;
  private final Crossings crossings;
  private final Polynomial total;
  private long constant;
  private boolean mayHaveWrapped;
  private long askedInVain;

  // The present addend, and its present box.
  private final StepFunction[] factors = new StepFunction[MOST_FACTORS];
  private int factorCount;
  private long multiple;
  private final int[] needed = new int[2 * MOST_FACTORS];
  private final int[] excluded = new int[MOST_FACTORS];
  private final int[] earliestExcluded = new int[MOST_FACTORS];
  private final IntArrayList product = new IntArrayList();

  /** On the whole run. */
  public RunningTotal(PlanningContext context) {
    EventOrder order = context.wholeRun();
    this.events = order.events();
    this.needs = order.needs();
    this.formulas = context.formulas();
    this.reachability = new Reachability(order, context.clusterClocks(), context.meter());
    this.crossings = new Crossings(context.meter());
    this.total = new Polynomial(events, reachability);
  }

  @Override
  public boolean add(Formula present, Formula guard, Term value, long factor) {
    factorCount = 0;
    multiple = factor;
    if (!take(present) || !take(guard) || !take(value) || !total.makeRoom(1)) {
      return false;
    }
    long boxes = 1;
    for (int at = 0; at < factorCount && boxes <= MOST_BOXES; at++) {
      boxes *= (factors[at].size() + 1) / 2;
    }
    if (boxes <= MOST_BOXES && multiple != 0) {
      addBoxes(0, 0, 0, multiple);
    }
    return boxes <= MOST_BOXES;
  }

  @Override
  public Term drain(Term rest) {
    total.reduce();
    List<Term.Addend> addends = new ArrayList<>(List.of(new Term.Addend(1, rest)));
    total.forEachProduct(
        (all, amount) -> {
          Formula hasAll = formulas.all(all.intStream().mapToObj(this::has).toList());
          addends.add(new Term.Addend(amount, formulas.terms().indicator(hasAll)));
        });
    for (StepFunction part : total.drain(_ -> false).linear()) {
      formulas.terms().account(part);
      addends.add(new Term.Addend(1, part));
    }
    Term sum = formulas.terms().sum(constant, addends);
    constant = 0;
    mayHaveWrapped |= !formulas.terms().areModest(sum, TermFactory.ZERO);
    return sum;
  }

  /** Totals are right modulo 2 to the 64th, and so wholly right unless they are very large. */
  public boolean mayHaveWrapped() {
    return mayHaveWrapped;
  }

  private Formula has(int event) {
    return new Formula.Local(
        new StepFunction(
            events.processOf(event), new int[] {0, events.numberOf(event)}, new long[] {0, 1}));
  }

  private boolean take(Term term) {
    if (term instanceof StepFunction steps && factorCount < MOST_FACTORS) {
      factors[factorCount++] = steps;
      return true;
    }
    if (term instanceof Term.Constant(long value)) {
      multiple *= value;
      return true;
    }
    return false;
  }

  private boolean take(Formula formula) {
    if (formula instanceof Formula.Local(StepFunction holds)) {
      return take(holds);
    }
    if (formula instanceof Formula.All(List<Formula> parts)) {
      int taken = 0;
      while (taken < parts.size() && take(parts.get(taken))) {
        taken++;
      }
      return taken == parts.size();
    }
    if (formula instanceof Formula.Compare(Relation relation, Term left, Term right)) {
      return right instanceof Term.Constant(long bound)
          ? take(left, Operation.of(relation), bound)
          : left instanceof Term.Constant(long number)
              && take(right, Operation.of(relation).exchanged(), number);
    }
    return formula instanceof Formula.Truth(boolean holds) && holds;
  }

  /** A maximum is below a number if each of its options is. */
  private boolean take(Term side, Operation test, long bound) {
    if (side instanceof StepFunction steps) {
      return take(TermFactory.of(crossings.of(steps, bound, test)));
    }
    if (side instanceof Term.Constant(long value)) {
      multiple *= test.applyAsLong(value, bound);
      return true;
    }
    if (!(side instanceof Term.Extreme(boolean greatest, List<Term.Option> options))
        || test == Operation.EQUAL
        || test == Operation.NOT_EQUAL
        || test.putsGreaterFirst() == greatest) {
      return false;
    }
    int taken = 0;
    while (taken < options.size()
        && Formula.TRUE.equals(options.get(taken).guard())
        && take(options.get(taken).value(), test, bound)) {
      taken++;
    }
    return taken == options.size();
  }

  private void addBoxes(int next, int neededCount, int excludedCount, long amount) {
    if (next == factorCount) {
      addBox(neededCount, excludedCount, amount);
      return;
    }
    StepFunction steps = factors[next];
    int beforeFirst = events.first(steps.process()) - 1;
    for (int step = 0; step < steps.size(); step++) {
      if (steps.value(step) != 0) {
        needed[neededCount] = beforeFirst + steps.start(step);
        excluded[excludedCount] = beforeFirst + steps.end(step);
        addBoxes(
            next + 1,
            neededCount + (step > 0 && isNew(needed, neededCount) ? 1 : 0),
            excludedCount + (step + 1 < steps.size() && isNew(excluded, excludedCount) ? 1 : 0),
            amount * steps.value(step));
      }
    }
  }

  private static boolean isNew(int[] list, int last) {
    int at = 0;
    while (list[at] != list[last]) {
      at++;
    }
    return at == last;
  }

  /** A cut that lacks an event lacks those after it too. */
  private void addBox(int neededCount, int excludedCount, long amount) {
    int count = 0;
    for (int at = 0; at < excludedCount; at++) {
      int earlier = 0;
      while (earlier < excludedCount
          && (earlier == at || !precedes(excluded[earlier], excluded[at], excludedCount > 2))) {
        earlier++;
      }
      earliestExcluded[count] = excluded[at];
      count += earlier == excludedCount ? 1 : 0;
    }
    addTerms(neededCount, count, amount, excludedCount > 1);
  }

  /** The cuts that lack an event are all, less those that have it. */
  private void addTerms(int neededCount, int excludedCount, long amount, boolean exactly) {
    if (excludedCount > 0) {
      addTerms(neededCount, excludedCount - 1, amount, exactly);
      needed[neededCount] = earliestExcluded[excludedCount - 1];
      addTerms(
          neededCount + (isNew(needed, neededCount) ? 1 : 0), excludedCount - 1, -amount, exactly);
      return;
    }
    formulas.meter().charge(STEPS_PER_TERM);
    product.clear();
    for (int at = 0; at < neededCount; at++) {
      int later = neededCount - 1;
      while (later >= 0 && (later == at || !precedes(needed[at], needed[later], exactly))) {
        later--;
      }
      if (later < 0) {
        product.add(needed[at]);
      }
    }
    if (product.isEmpty()) {
      constant += amount;
    } else {
      total.add(product, amount);
    }
  }

  /** Unless it must be exact, it knows one message. A product of two mostly cancels unasked. */
  private boolean precedes(int event, int later, boolean exactly) {
    int process = events.processOf(event);
    int end = events.first(process + 1);
    if (later >= events.first(process) && later < end) {
      return event < later;
    }
    if (!exactly && ++askedInVain > PATIENCE && askedInVain % PATIENCE != 0) {
      return false;
    }
    for (int edge = needs.first(later); edge < needs.first(later + 1); edge++) {
      if (needs.target(edge) >= event && needs.target(edge) < end) {
        askedInVain = 0;
        return true;
      }
    }
    return exactly
        && reachability.isBefore(
            process, events.numberOf(event), events.processOf(later), events.numberOf(later));
  }
}
