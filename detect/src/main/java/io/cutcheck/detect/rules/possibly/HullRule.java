package io.cutcheck.detect.rules.possibly;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.detect.pair.Intervals;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.plan.Rule;
import io.cutcheck.query.proof.Derivation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Before a wide disjunction of intervals is split, tries the other conjuncts on the stretch of the
 * run in which it can be true. "Once any process has..." then costs one slice, not one for each.
 */
public final class HullRule implements Rule<ConjunctionGoal> {
  private static final int LEAST_DISJUNCTS = 3;

  @Override
  public Optional<Conclusion> apply(ConjunctionGoal goal, PlanningContext context) {
    List<Formula> others = new ArrayList<>(goal.conjuncts().irregularParts());
    int place = DistributionRule.placeToSplit(others);
    if (place < 0
        || FormulaFactory.disjuncts(others.get(place)).size() < LEAST_DISJUNCTS
        || !Intervals.isUnion(others.get(place))) {
      return Optional.empty();
    }
    EventOrder order = goal.order();
    Intervals intervals = new Intervals(order);
    FormulaFactory.disjuncts(others.remove(place)).forEach(intervals::add);
    if (intervals.size() == 0) {
      return Optional.of(Conclusion.refuted(Derivation.ELIMINATION));
    }
    Intervals.Ticks ticks = intervals.hull();
    Timeline timeline = order.timeline();
    if (ticks.first() == 0 && ticks.last() == timeline.lastTick()) {
      return Optional.empty();
    }
    context.chargePasses(order, SliceRule.PASSES);
    EventOrder hull =
        order.between(timeline.leastFrom(ticks.first()), timeline.greatestUpTo(ticks.last()));
    Conclusion conclusion =
        context.solve(PossiblyGoal.of(hull, context.formulas().all(others)).withoutPivots());
    return goal.possibly().isSettledBy(conclusion, context)
        ? Optional.of(
            conclusion
                .under(FewerConjunctsRule.keeping(others, context))
                .under(inside -> split(order, ticks, inside)))
        : Optional.empty();
  }

  /** Before and after these ticks, bounds show that the disjunction is false. */
  private static Derivation split(EventOrder order, Intervals.Ticks ticks, Derivation inside) {
    Timeline timeline = order.timeline();
    IntArrayList chain = new IntArrayList();
    List<Derivation> windows = new ArrayList<>(List.of(inside));
    if (ticks.first() > 0) {
      chain.add(timeline.hubEvent(ticks.first()));
      windows.addFirst(Derivation.BOUNDS);
    }
    if (ticks.last() < timeline.lastTick()) {
      chain.add(timeline.hubEvent(ticks.last() + 1));
      windows.addLast(Derivation.BOUNDS);
    }
    return new Derivation.TimeSplit(order.inRun(chain.toIntArray()), windows);
  }
}
