package io.cutcheck.detect.rules.definitely;

import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.interval.IntervalOverlap;
import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.trace.Events;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Guesses at where a formula may be unavoidable. Each is a true {@link Passage} of a whole run.
 * {@link BottleneckTester} finds out whether the formula is true throughout it.
 */
final class BottleneckCandidates {
  private static final int MOST_OVERLAPS = 64;
  private static final int TICKS_PER_SUM = 16;
  private static final int MOST_PROCESSES_AT_A_DEAD_END = 1024;

  private final EventOrder order;
  private final Events events;
  private final PlanningContext context;

  BottleneckCandidates(EventOrder order, PlanningContext context) {
    this.order = order;
    this.events = order.events();
    this.context = context;
  }

  /** Where local conditions, which the formula needs, are unavoidable. */
  List<Passage> atOverlaps(List<StepFunction> locals) {
    return locals.isEmpty()
        ? List.of()
        : IntervalOverlap.passages(order, locals, MOST_OVERLAPS, context.meter());
  }

  /** The states of the hub in which the sum of this inequality can fall least far. */
  List<Passage> atHighFloors(Formula inequality) {
    context.chargePasses(order, 2);
    return context.linear(context.formulas().not(inequality)).filter(WeightedSum::fits).stream()
        .flatMap(
            opposite ->
                new MaximumClosure(
                        order, new WeightedSum(opposite, order.events()), context.meter())
                    .lowestTicks(TICKS_PER_SUM).stream())
        .map(tick -> new Passage(hubEvent(tick), hubEvent(tick + 1)))
        .toList();
  }

  private List<Integer> hubEvent(int number) {
    Timeline timeline = order.timeline();
    return number < 1 || number > timeline.lastTick()
        ? List.of()
        : List.of(timeline.hubEvent(number));
  }

  /** The moments just before and just after each event that could not be taken at a dead end. */
  List<Passage> atDeadEnd(int[] cut) {
    return nextEvents(cut).stream()
        .flatMap(
            event -> Stream.of(Passage.justAfter(order, event), Passage.justBefore(order, event)))
        .toList();
  }

  /** The moments just after these events. */
  List<Passage> after(List<Integer> turns) {
    return turns.stream().map(event -> Passage.justAfter(order, event)).toList();
  }

  /** The cuts that are one event further on. */
  List<int[]> beyond(int[] cut) {
    List<int[]> cuts = new ArrayList<>();
    for (int event : nextEvents(cut)) {
      if (Passage.justBefore(order, event).after().stream()
          .allMatch(needed -> events.isIn(needed, cut))) {
        cuts.add(cut.clone());
        cuts.getLast()[events.processOf(event)]++;
      }
    }
    return cuts;
  }

  private List<Integer> nextEvents(int[] cut) {
    int[] full = order.greatest();
    int[] ranks = order.ranks();
    return IntStream.range(0, cut.length)
        .filter(process -> cut[process] < full[process])
        .mapToObj(process -> events.event(process, cut[process] + 1))
        .sorted(Comparator.comparingInt(event -> ranks[event]))
        .limit(MOST_PROCESSES_AT_A_DEAD_END)
        .toList();
  }
}
