package io.cutcheck.detect.plan;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.search.ScheduleTrials;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.query.proof.Gate;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Goes on with {@code definitely} where greedy schedules got stuck. Either there is a bottleneck
 * that no schedule escapes, or a more careful schedule gets through. The guesses that cost least,
 * and are right most often, come first.
 */
final class DeadEnds {
  private static final int MOST_SUMS = 3;
  private static final int MOST_CUTS_BEYOND = 32;
  private static final int MOST_TURNS = 1 << 15;
  private static final int PASSES_PER_SCHEDULE = 100;
  private static final int MOST_PASSES_PER_WAY = 300;

  private final EventOrder order;
  private final Workbench bench;
  private final Formula formula;
  private final ScheduleTrials trials;
  private final Predicate<int[]> isTrue;
  private final Bottlenecks guesses;
  private final Gates gates;

  /** The formula is normalised, and the trials have failed to avoid it. */
  DeadEnds(EventOrder order, Workbench bench, Formula formula, ScheduleTrials trials) {
    this.order = order;
    this.bench = bench;
    this.formula = formula;
    this.trials = trials;
    this.isTrue = trials.evaluator(bench::spendOnEvents);
    this.guesses = new Bottlenecks(order, bench);
    this.gates = new Gates(order, bench, formula, isTrue, trials.deadEnds());
  }

  /** The function tries the local conditions that make the formula true at a cut. */
  Optional<Decision> decide(Function<int[], Optional<Decision>> asAt) {
    List<Formula> sums = widestSums();
    List<int[]> deadEnds = trials.deadEnds();
    return byGate(guesses.atOverlaps(Definitely.localsOf(FormulaFactory.conjuncts(formula))))
        .or(() -> first(sums, sum -> byGate(guesses.atHighFloors(sum))))
        .or(() -> first(sums, this::byKeepingLow))
        .or(() -> first(deadEnds, cut -> byGate(guesses.atDeadEnd(cut))))
        .or(() -> first(deadEnds, cut -> first(trueBeyond(cut), asAt)))
        .or(() -> first(deadEnds, this::byCulprits))
        .or(() -> byGate(guesses.after(trials.rareTurns(MOST_TURNS))));
  }

  /** The inequalities whose sums range most widely, as they are the hardest to keep false. */
  private List<Formula> widestSums() {
    TermFactory terms = bench.formulas.terms();
    return FormulaFactory.disjuncts(formula).stream()
        .flatMap(disjunct -> FormulaFactory.conjuncts(disjunct).stream())
        .filter(Formula.Compare.class::isInstance)
        .map(Formula.Compare.class::cast)
        .filter(part -> Spans.isWideSum(part.left()))
        .sorted(Comparator.comparingDouble(part -> -terms.rangeOf(part.left()).magnitude()))
        .limit(MOST_SUMS)
        .map(Formula.class::cast)
        .toList();
  }

  private Optional<Decision> byGate(List<Gate> candidates) {
    return gates.firstTrue(candidates).map(gate -> Definitely.through(order, Method.GATE, gate));
  }

  private Optional<Decision> byKeepingLow(Formula sum) {
    bench.spend(PASSES_PER_SCHEDULE);
    return bench
        .linears
        .of(sum)
        .filter(SumSolver::accepts)
        .flatMap(linear -> SumSolver.scheduleBelow(order, linear))
        .flatMap(trials::avoidAlong)
        .map(schedule -> new Decision.Avoidable(Method.VALLEY.toString(), schedule));
  }

  private Optional<Decision> byCulprits(int[] deadEnd) {
    return Culprits.witness(order, bench, formula, trueBeyond(deadEnd))
        .map(cut -> new Decision.Held(Method.FEW.toString(), cut));
  }

  private List<int[]> trueBeyond(int[] deadEnd) {
    return guesses.beyond(deadEnd).stream().filter(isTrue).limit(MOST_CUTS_BEYOND).toList();
  }

  private <T> Optional<Decision> first(List<T> items, Function<T, Optional<Decision>> attempt) {
    int limit = bench.spent() + MOST_PASSES_PER_WAY;
    return items.stream()
        .takeWhile(_ -> bench.spent() < limit && !bench.isSpent())
        .flatMap(item -> attempt.apply(item).stream())
        .findFirst();
  }
}
