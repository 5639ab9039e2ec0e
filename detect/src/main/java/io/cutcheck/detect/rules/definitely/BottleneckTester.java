package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.rules.possibly.PossiblyGoal;
import io.cutcheck.detect.rules.possibly.SliceRule;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds out whether a formula is true throughout a {@link Passage}, by asking whether its negation
 * is possible there.
 *
 * <p>Most guesses are dropped cheaply. Any cut, pushed into the box by union with its least cut and
 * intersection with its greatest, is a cut of the box, and false cuts nearby often stay false.
 */
final class BottleneckTester {
  private static final int MOST_DISJUNCTS_ALONE = 2;
  private static final int MOST_DISJUNCTS_TOGETHER = 1024;

  /** The formula is true throughout the passage: {@code inside} refutes its negation. */
  record Proved(Passage passage, Derivation inside) {}

  private final EventOrder order;
  private final PlanningContext context;
  private final Formula formula;
  private final Predicate<int[]> isTrue;
  private final List<int[]> falseCuts;

  /** The formula is normalised, and the predicate is a quicker way to evaluate it. */
  BottleneckTester(
      EventOrder order,
      PlanningContext context,
      Formula formula,
      Predicate<int[]> isTrue,
      List<int[]> falseCuts) {
    this.order = order;
    this.context = context;
    this.formula = formula;
    this.isTrue = isTrue;
    this.falseCuts = new ArrayList<>(falseCuts);
  }

  /** The first of the guesses that is shown to be true throughout. */
  Optional<Proved> firstTrue(List<Passage> guesses) {
    long steps = context.stepsOfPasses(EngineLimits.BOTTLENECK_TEST_PASSES);
    long limit = context.meter().used() + Math.max(steps, EngineLimits.LEAST_BOTTLENECK_TEST_STEPS);
    for (int i = 0; i < guesses.size() && context.meter().used() <= limit; i++) {
      Passage passage = guesses.get(i);
      int[] greatest = corner(false, passage.before());
      if (!isTrue.test(greatest)) {
        continue;
      }
      int[] least = corner(true, passage.after());
      List<int[]> samples = new ArrayList<>();
      falseCuts.reversed().forEach(cut -> samples.add(pushedBetween(least, greatest, cut)));
      samples.addAll(List.of(least, greatest));
      Optional<Derivation> inside =
          samples.stream().allMatch(isTrue)
              ? refuteNegation(order.between(least, greatest), samples)
              : Optional.empty();
      if (inside.isPresent()) {
        return Optional.of(new Proved(passage, inside.get()));
      }
    }
    return Optional.empty();
  }

  /**
   * The least cut with these events, or the greatest without them. The timeline is a head start.
   */
  private int[] corner(boolean least, List<Integer> events) {
    Timeline timeline = order.timeline();
    int[] start =
        least
            ? timeline.leastFrom(events.stream().mapToInt(timeline::since).max().orElse(0))
            : timeline.greatestUpTo(
                events.stream().mapToInt(timeline::until).min().orElse(timeline.lastTick()));
    MovingCut frontier = order.frontierAt(least, start);
    events.forEach(frontier::pass);
    frontier.settle();
    int[] corner = frontier.cut();
    context
        .meter()
        .charge(start.length + Math.abs(Arrays.stream(corner).sum() - Arrays.stream(start).sum()));
    return corner;
  }

  private static int[] pushedBetween(int[] least, int[] greatest, int[] cut) {
    int[] pushed = new int[cut.length];
    Arrays.setAll(pushed, process -> Math.clamp(cut[process], least[process], greatest[process]));
    return pushed;
  }

  private Optional<Derivation> refuteNegation(EventOrder box, List<int[]> samples) {
    context.chargePasses(order, SliceRule.PASSES);
    for (Formula stronger : worthTrying(samples)) {

      Conclusion conclusion =
          context.solve(new PossiblyGoal(box, context.negation(stronger), context));
      if (conclusion instanceof Conclusion.Refuted(Derivation derivation)) {
        return Optional.of(derivation);
      }
      if (conclusion instanceof Conclusion.Witness(int[] cut, _) && !isTrue.test(cut)) {
        falseCuts.add(cut);
        break;
      }
    }
    return Optional.empty();
  }

  /** Disjuncts that are true at all samples, as their negations are simpler; then the whole. */
  private List<Formula> worthTrying(List<int[]> samples) {
    List<Formula> disjuncts = FormulaFactory.disjuncts(formula);
    if (disjuncts.size() == 1) {
      return disjuncts;
    }
    List<FormulaEvaluator> cuts =
        samples.stream().map(cut -> new FormulaEvaluator(context.trace(), cut)).toList();
    return Stream.concat(
            disjuncts.stream()
                .filter(part -> cuts.stream().allMatch(cut -> cut.isTrue(part)))
                .limit(MOST_DISJUNCTS_ALONE),
            Stream.of(formula).filter(_ -> disjuncts.size() <= MOST_DISJUNCTS_TOGETHER))
        .toList();
  }
}
