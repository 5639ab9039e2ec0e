package io.cutcheck.detect.plan;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.interval.IntervalOverlap;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.detect.sum.SumSolver;
import io.cutcheck.query.proof.Gate;
import io.cutcheck.trace.Events;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Guesses at where a formula may be unavoidable. Each is a true {@link Gate} of a whole run: all of
 * its first events happen before all of its second ones. {@link Gates} finds out the rest.
 */
final class Bottlenecks {
  private static final int MOST_OVERLAPS = 64;
  private static final int TICKS_PER_SUM = 16;
  private static final int MOST_PROCESSES_AT_A_DEAD_END = 1024;

  private final EventOrder order;
  private final Events events;
  private final Workbench bench;

  Bottlenecks(EventOrder order, Workbench bench) {
    this.order = order;
    this.events = order.events();
    this.bench = bench;
  }

  /** Where local conditions, which the formula needs, are unavoidable. */
  List<Gate> atOverlaps(List<StepFunction> locals) {
    return locals.isEmpty() ? List.of() : IntervalOverlap.gates(order, locals, MOST_OVERLAPS);
  }

  /** The states of the hub in which the sum of this inequality can fall least far. */
  List<Gate> atHighFloors(Formula inequality) {
    bench.spend(2);
    return bench.linears.of(bench.formulas.not(inequality)).filter(SumSolver::accepts).stream()
        .flatMap(opposite -> bench.sums.lowestTicks(order, opposite, TICKS_PER_SUM).stream())
        .map(tick -> new Gate(hubEvent(tick), hubEvent(tick + 1)))
        .toList();
  }

  private List<Integer> hubEvent(int number) {
    Timeline timeline = order.timeline();
    return number < 1 || number > timeline.lastTick()
        ? List.of()
        : List.of(timeline.hubEvent(number));
  }

  /** The moments just before and just after each event that could not be taken at a dead end. */
  List<Gate> atDeadEnd(int[] cut) {
    return nextEvents(cut).stream()
        .flatMap(event -> Stream.of(justAfter(event), justBefore(event)))
        .toList();
  }

  /** The moments just after these events. */
  List<Gate> after(List<Integer> turns) {
    return turns.stream().map(this::justAfter).toList();
  }

  /** The cuts that are one event further on. */
  List<int[]> beyond(int[] cut) {
    List<int[]> cuts = new ArrayList<>();
    for (int event : nextEvents(cut)) {
      if (justBefore(event).after().stream().allMatch(needed -> events.isIn(needed, cut))) {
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

  private Gate justAfter(int event) {
    boolean last = event + 1 == events.first(events.processOf(event) + 1);
    return new Gate(
        List.of(event), neighbours(order.neededBy(), event, last ? List.of() : List.of(event + 1)));
  }

  private Gate justBefore(int event) {
    boolean first = events.numberOf(event) == 1;
    return new Gate(
        neighbours(order.needs(), event, first ? List.of() : List.of(event - 1)), List.of(event));
  }

  private static List<Integer> neighbours(Edges edges, int event, List<Integer> inItsProcess) {
    Stream<Integer> linked =
        IntStream.range(edges.first(event), edges.first(event + 1)).mapToObj(edges::target);
    return Stream.concat(inItsProcess.stream(), linked).distinct().sorted().toList();
  }
}
