package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.Goal;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.search.ScheduleTrials;
import io.cutcheck.query.proof.Derivation;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Whether every schedule of a whole run passes a cut at which a formula is true. It also keeps what
 * several rules need, each worked out when it is first asked for.
 */
public final class DefinitelyGoal implements Goal {
  private static final int MOST_SUMS = 3;
  private static final int MOST_CUTS_BEYOND = 32;
  private static final int PASSES_PER_TRIALS = 8;

  private static final int MOST_RARE_EVENTS = 1 << 15;

  private final EventOrder order;
  private final Formula bound;
  private final PlanningContext context;

  private ScheduleTrials trials;
  private Predicate<int[]> evaluator;
  private BottleneckTester tester;
  private List<Integer> rareTurns;

  public DefinitelyGoal(EventOrder order, Formula bound, PlanningContext context) {
    this.order = order;
    this.bound = bound;
    this.context = context;
  }

  @Override
  public EventOrder order() {
    return order;
  }

  /** The formula as it was written out, which is the smaller. */
  Formula bound() {
    return bound;
  }

  /** The formula, normalised. */
  Formula formula() {
    return context.normaliser().normalise(bound);
  }

  ScheduleTrials trials() {
    if (trials == null) {
      context.chargePasses(order, PASSES_PER_TRIALS);
      trials = new ScheduleTrials(order, bound, context.meter());
    }
    return trials;
  }

  /** The events that can make it true and leave it so in the run's own order, if they are few. */
  List<Integer> rareTurns() {
    if (rareTurns == null) {
      rareTurns = trials().rareTurns(MOST_RARE_EVENTS);
    }
    return rareTurns;
  }

  /** Evaluates the formula, quickly if the cut is near the last one. */
  boolean isTrue(int[] cut) {
    if (evaluator == null) {
      evaluator = trials().evaluator();
    }
    return evaluator.test(cut);
  }

  BottleneckTester tester() {
    if (tester == null) {
      tester = new BottleneckTester(order, context, formula(), this::isTrue, trials().deadEnds());
    }
    return tester;
  }

  BottleneckCandidates candidates() {
    return new BottleneckCandidates(order, context);
  }

  /** Some true cuts that are one event beyond a dead end. */
  List<int[]> trueCutsBeyond(int[] deadEnd) {
    return candidates().beyond(deadEnd).stream()
        .filter(this::isTrue)
        .limit(MOST_CUTS_BEYOND)
        .toList();
  }

  /** The inequalities whose sums range most widely, as they are the hardest to keep false. */
  List<Formula> widestSums() {
    return FormulaFactory.disjuncts(formula()).stream()
        .flatMap(disjunct -> FormulaFactory.conjuncts(disjunct).stream())
        .filter(Formula.Compare.class::isInstance)
        .map(Formula.Compare.class::cast)
        .filter(part -> Linearizer.isWideSum(part.left()))
        .sorted(Comparator.comparingDouble(it -> -context.terms().rangeOf(it.left()).magnitude()))
        .limit(MOST_SUMS)
        .map(Formula.class::cast)
        .toList();
  }

  /**
   * The first conclusion for any of the guesses, as long as they have taken at most so many passes.
   */
  <T> Optional<Conclusion> firstOf(
      List<T> guesses, int passes, Function<T, Optional<Conclusion>> attempt) {
    BooleanSupplier affordable = context.withinPasses(passes);
    for (int i = 0; i < guesses.size() && affordable.getAsBoolean(); i++) {
      Optional<Conclusion> conclusion = attempt.apply(guesses.get(i));
      if (conclusion.isPresent()) {
        return conclusion;
      }
    }
    return Optional.empty();
  }

  /** The conclusion if the formula is true throughout this passage, as {@code inside} shows. */
  Conclusion trueThroughout(Passage passage, Derivation inside) {
    Derivation.Bottleneck proof = passage.proof(inside);
    return new Conclusion.Unavoidable(order.leastCutWith(proof.after()), proof);
  }

  @Override
  public Conclusion undecided() {
    return Conclusion.open(
        order,
        bound,
        "none of the schedules tried avoids it, and it fills none of the bottlenecks tried");
  }
}
