package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.closure.SumRepayment;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.LinearConstraint;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.query.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Values that the sums of one peak, times its sign, never pass. One {@link SumRepayment} finds them
 * all, once the first few sums have shown that each would cross the run by itself.
 */
final class SumCeilings {
  private static final int FEWEST_SWEPT = 16;
  private static final int SHARE_BEFORE_SWEEP = 8;
  private static final int PASSES_OF_SWEEP = 20;
  private static final int COLUMNS_PER_PASS = 8;
  private static final int CHANGES_PER_EVENT = 2;

  private final PeakGoal goal;
  private final PlanningContext context;
  private final Map<Term, Long> ceilings = new IdentityHashMap<>();
  private long stepsAfterFirst;
  private boolean isTried;

  SumCeilings(PeakGoal goal, PlanningContext context) {
    this.goal = goal;
    this.context = context;
  }

  /**
   * To be called before each sum. The first always needs a flow, so only the others' steps count.
   *
   * @param left the sums that are not done, which a sweep sorts by their ceilings, highest first
   */
  void sweepIfWorthIt(int done, List<Term> left, long best) {
    if (done <= 1) {
      stepsAfterFirst = context.meter().used();
      return;
    }
    long spent = context.meter().used() - stepsAfterFirst;
    int columns = Math.min(left.size(), context.trace().processNames().size());
    long price = context.stepsOfPasses(PASSES_OF_SWEEP + columns / COLUMNS_PER_PASS);
    if (!isTried
        && left.size() >= FEWEST_SWEPT
        && spent > price / SHARE_BEFORE_SWEEP
        && spent / (done - 1) > price / left.size()) {
      isTried = true;
      sweep(left, best);
      left.sort(Comparator.comparingLong(this::ceilingOf).reversed());
    }
  }

  boolean hasAny() {
    return !ceilings.isEmpty();
  }

  /** Whether the sum is known never to go beyond the value. */
  boolean staysWithin(Term sum, long value) {
    return ceilingOf(sum) <= goal.sign() * value;
  }

  private long ceilingOf(Term sum) {
    return ceilings.getOrDefault(sum, Long.MAX_VALUE);
  }

  private void sweep(List<Term> sums, long best) {
    Relation beyond = goal.sign() > 0 ? Relation.AT_LEAST : Relation.AT_MOST;
    List<Term> swept = new ArrayList<>();
    List<LinearConstraint> forms = new ArrayList<>();
    long room = (long) CHANGES_PER_EVENT * goal.order().openCount();
    for (Term sum : sums) {
      if (context.terms().rangeOf(sum).times(goal.sign()).greatest() > goal.sign() * best
          && context
                  .linear(new Formula.Compare(beyond, sum, TermFactory.ZERO))
                  .filter(WeightedSum::fits)
                  .orElse(null)
              instanceof LinearConstraint form) {
        room -= form.changes();
        if (room < 0) {
          return;
        }
        swept.add(sum);
        forms.add(form);
      }
    }
    if (swept.size() < FEWEST_SWEPT || !goal.order().isWholeRun()) {
      return;
    }
    try {
      long[] excesses = new SumRepayment(goal.order(), forms, context.meter()).excesses();
      for (int at = 0; at < excesses.length; at++) {
        ceilings.put(swept.get(at), excesses[at]);
      }
    } catch (TooManyRows _) {
      ceilings.clear(); // each sum goes its own way
    }
  }
}
