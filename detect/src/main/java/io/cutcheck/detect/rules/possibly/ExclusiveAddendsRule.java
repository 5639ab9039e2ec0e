package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Normaliser;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.interval.ExclusionCheck;
import io.cutcheck.detect.interval.Intervals;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import io.cutcheck.query.proof.Derivation;
import java.util.List;
import java.util.Optional;

/**
 * Mutual exclusion for a sum: if no addend can reach the bound alone, two must be above their least
 * values at once. If their intervals never overlap, the sum is refuted without a flow. Cost: at
 * most one pass.
 */
public final class ExclusiveAddendsRule implements Rule<PossiblyGoal> {
  private static final int EVENTS_PER_RARE_INTERVAL = 64;

  @Override
  public Optional<Conclusion> apply(PossiblyGoal goal, PlanningContext context) {
    if (goal.linear().filter(sum -> !sum.exact()).isEmpty()
        || !(goal.formula()
            instanceof Formula.Compare(Relation relation, Term sum, Term.Constant(long bound)))) {
      return Optional.empty();
    }
    int sign = relation == Relation.AT_LEAST ? 1 : -1;
    long need = sign * bound - context.terms().rangeOf(sum).times(sign).least();
    List<Term.Addend> addends = TermFactory.addends(sum);
    if (!addends.stream().allMatch(addend -> eachFallsShort(need, sign, addend))) {
      return Optional.empty();
    }
    Normaliser normaliser = context.normaliser();
    long size = addends.stream().mapToLong(addend -> sizeOf(addend.term())).sum();
    if (size > goal.order().events().count() / EVENTS_PER_RARE_INTERVAL
        && !addends.stream().allMatch(it -> normaliser.leapsBy(Math.ceilDiv(need, 2), sign, it))) {
      return Optional.empty();
    }
    context.chargePasses(goal.order(), 1);
    Intervals intervals = new Intervals(goal.order());
    addends.forEach(addend -> intervals.add(normaliser.offWorst(sign, addend)));
    Optional<int[]> cut = ExclusionCheck.cutInTwo(intervals);
    return cut.isEmpty()
        ? Optional.of(Conclusion.refuted(new Derivation.MutualExclusion(intervals.startsInOrder())))
        : cut.filter(it -> context.isTrue(goal.formula(), it)).map(Conclusion::witness);
  }

  /** Whether the addend is made of intervals, none of which raises it by as much as is needed. */
  private static boolean eachFallsShort(long need, int sign, Term.Addend addend) {
    long factor = sign * addend.factor();
    if (addend.term() instanceof InFlightSum flight) {
      return factor > 0 && flight.lightest() > 0 && factor * flight.heaviest() < need;
    }
    Range range = ((StepFunction) addend.term()).range().times(factor);
    return range.greatest() - range.least() < need;
  }

  private static int sizeOf(Term term) {
    return term instanceof InFlightSum flight ? flight.size() : ((StepFunction) term).size();
  }
}
