package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaEvaluator;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.proof.Gate;
import io.cutcheck.trace.Events;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Shows that a formula is unavoidable by finding a bottleneck: a {@link Gate}, which every schedule
 * passes, and in whose box the formula's negation is not possible. That turns {@code definitely}
 * into {@code possibly}, for which there are fast methods. The gates to try are only guesses, and
 * finding none proves nothing.
 *
 * <p>Most guesses are dropped cheaply. Any cut, pushed into the box by union with its least cut and
 * intersection with its greatest, is a cut of the box, and false cuts nearby often stay false.
 */
final class Gates {
  private static final int MOST_PASSES = 200;
  private static final int MOST_DISJUNCTS_ALONE = 2;
  private static final int MOST_DISJUNCTS_TOGETHER = 1024;

  private final EventOrder order;
  private final Workbench bench;
  private final Formula formula;
  private final Predicate<int[]> isTrue;
  private final List<int[]> falseCuts;

  /** The formula is normalised, and the predicate is a quicker way to evaluate it. */
  Gates(
      EventOrder order,
      Workbench bench,
      Formula formula,
      Predicate<int[]> isTrue,
      List<int[]> falseCuts) {
    this.order = order;
    this.bench = bench;
    this.formula = formula;
    this.isTrue = isTrue;
    this.falseCuts = new ArrayList<>(falseCuts);
  }

  /** The first of the guesses that is shown to be true throughout. */
  Optional<Gate> firstTrue(List<Gate> guesses) {
    int limit = bench.spent() + MOST_PASSES;
    for (int i = 0; i < guesses.size() && bench.spent() < limit && !bench.isSpent(); i++) {
      Gate gate = guesses.get(i);
      int[] greatest = corner(false, gate.before());
      if (!isTrue.test(greatest)) {
        continue;
      }
      int[] least = corner(true, gate.after());
      List<int[]> samples = new ArrayList<>();
      falseCuts.reversed().forEach(cut -> samples.add(pushedBetween(least, greatest, cut)));
      samples.addAll(List.of(least, greatest));
      if (samples.stream().allMatch(isTrue) && isTrueThroughout(gate, samples)) {
        return Optional.of(gate);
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
    bench.spendOnEvents(Math.abs(Arrays.stream(corner).sum() - Arrays.stream(start).sum()));
    return corner;
  }

  private static int[] pushedBetween(int[] least, int[] greatest, int[] cut) {
    int[] pushed = new int[cut.length];
    Arrays.setAll(pushed, process -> Math.clamp(cut[process], least[process], greatest[process]));
    return pushed;
  }

  private boolean isTrueThroughout(Gate gate, List<int[]> samples) {
    bench.spend(Workbench.PASSES_PER_SLICE);
    Events events = order.events();
    Implications bounds = new Implications(events);
    gate.after().forEach(event -> bounds.atLeast(events.processOf(event), events.numberOf(event)));
    gate.before().forEach(bounds::forbid);
    EventOrder box = order.slice(bounds).orElseThrow();
    for (Formula stronger : worthTrying(samples)) {
      bench.flows.clear();
      Finding finding = new Possibly(box, bench).findFromTheTop(bench.negation(stronger));
      if (finding instanceof Finding.Refuted) {
        return true;
      }
      if (finding instanceof Finding.Witness(_, int[] cut) && !isTrue.test(cut)) {
        falseCuts.add(cut);
        break;
      }
    }
    return false;
  }

  /** Disjuncts that are true at all samples, as their negations are simpler; then the whole. */
  private List<Formula> worthTrying(List<int[]> samples) {
    List<Formula> disjuncts = FormulaFactory.disjuncts(formula);
    if (disjuncts.size() == 1) {
      return disjuncts;
    }
    List<FormulaEvaluator> cuts =
        samples.stream().map(cut -> new FormulaEvaluator(bench.trace, cut)).toList();
    return Stream.concat(
            disjuncts.stream()
                .filter(part -> cuts.stream().allMatch(cut -> cut.isTrue(part)))
                .limit(MOST_DISJUNCTS_ALONE),
            Stream.of(formula).filter(_ -> disjuncts.size() <= MOST_DISJUNCTS_TOGETHER))
        .toList();
  }
}
