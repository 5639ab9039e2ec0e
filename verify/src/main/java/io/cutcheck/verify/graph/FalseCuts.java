package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.witness.CutEvaluator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Visits the cuts that schedules reach while a predicate is false. It takes any predicate, and is
 * exponential.
 */
final class FalseCuts {
  /** What keeping a cut takes, beside its states. */
  private static final int ENTRIES_PER_CUT = 20;

  private final Run run;
  private final HappenedBefore order;
  private final Meter meter;
  private final Predicate<int[]> predicate;

  /** The predicate must be given consistent cuts only. */
  FalseCuts(CheckScope scope, Expr condition, List<CutEvaluator.BoundMember> names) {
    this.run = scope.run();
    this.order = scope.order();
    this.meter = scope.meter();
    CutEvaluator evaluator = scope.at(run.fullCut());
    long compiling = 40 * condition.descendants().count();
    this.predicate =
        cut -> {
          meter.charge(compiling + cut.length);
          return evaluator.at(cut).value(condition, names) != 0;
        };
  }

  /** Any cut at which the predicate is true. A first one is reached through false ones. */
  Optional<int[]> trueCut() {
    return find((_, isTrue) -> isTrue);
  }

  boolean isUnavoidable() {
    int[] full = run.fullCut();
    return find((cut, isTrue) -> !isTrue && Arrays.equals(cut, full)).isEmpty();
  }

  Optional<int[]> trueCutOn(Schedule schedule) {
    int[] cut = new int[run.processes()];
    boolean isTrue = predicate.test(cut);
    for (int turn = 0; turn < schedule.turns() && !isTrue; turn++) {
      for (int step = 0; step < schedule.length(turn) && !isTrue; step++) {
        cut[schedule.process(turn)]++;
        isTrue = predicate.test(cut);
      }
    }
    return isTrue ? Optional.of(cut) : Optional.empty();
  }

  private Optional<int[]> find(BiPredicate<int[], Boolean> isSought) {
    Deque<int[]> waiting = new ArrayDeque<>(List.of(new int[run.processes()]));
    Set<IntList> seen = new HashSet<>();
    while (!waiting.isEmpty()) {
      int[] cut = waiting.pop();
      boolean isTrue = predicate.test(cut);
      if (isSought.test(cut, isTrue)) {
        return Optional.of(cut);
      }
      for (int process : isTrue ? new int[0] : enabled(cut)) {
        int[] next = cut.clone();
        next[process]++;
        meter.charge(ENTRIES_PER_CUT + next.length);
        if (seen.add(IntArrayList.wrap(next))) {
          waiting.push(next);
        }
      }
      if ((long) seen.size() * (cut.length + ENTRIES_PER_CUT) > CheckerLimits.MAX_STORED) {
        throw new CheckerLimitReached("the run has too many cuts for the checker to visit");
      }
    }
    return Optional.empty();
  }

  /** The processes whose next event has all its messages, and follows no other's by the clocks. */
  private int[] enabled(int[] cut) {
    int[] next =
        IntStream.range(0, cut.length)
            .filter(p -> cut[p] < run.length(p))
            .map(p -> run.first(p) + cut[p])
            .toArray();
    int firstTick = IntStream.of(next).map(order::firstTickAfter).min().orElse(0);
    return IntStream.of(next)
        .filter(event -> order.lastTickBefore(event) < firstTick)
        .filter(
            event ->
                IntStream.range(run.firstReceipts()[event], run.firstReceipts()[event + 1])
                    .allMatch(slot -> run.isIn(run.sendsReceived()[slot], cut)))
        .map(run::processOf)
        .toArray();
  }
}
