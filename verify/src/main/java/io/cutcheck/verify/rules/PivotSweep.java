package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.ChainWindows;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.RangeBounds;
import io.cutcheck.verify.term.SmallSupport;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.WindowBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Refutes disjuncts that are each about a few processes, such as the replicas of one shard. One of
 * them, the pivot, is taken through its states, and the order says which states the others can be
 * in meanwhile. At first only the messages within the group count: fewer links mean more cuts, so
 * that is sound, and it costs only the group's own events.
 */
final class PivotSweep {
  private static final int MOST_PROCESSES = 16;

  /** What the sweeps under each of the two orders may cost, in passes over the interval. */
  private static final int MOST_PASSES = 24;

  private final CutInterval cuts;
  private final Run run;
  private final Meter meter;

  private record Disjunct(GroundTerm term, SmallSupport support) {}

  PivotSweep(CutInterval cuts, Meter meter) {
    this.cuts = cuts;
    this.run = cuts.run();
    this.meter = meter;
  }

  /** The restricted term, less the disjuncts that are shown to be false throughout the interval. */
  GroundTerm withoutRefuted(GroundTerm term) {
    List<GroundTerm> left = new ArrayList<>(List.of(Constant.ZERO));
    List<Disjunct> small = new ArrayList<>();
    for (GroundTerm disjunct : term.disjuncts()) {
      SmallSupport.of(disjunct, MOST_PROCESSES, meter)
          .filter(support -> support.processes().length > 0)
          .ifPresentOrElse(
              support -> small.add(new Disjunct(disjunct, support)), () -> left.add(disjunct));
    }
    if (small.isEmpty()) {
      return term;
    }
    Map<Integer, List<Disjunct>> byPivot = byPivot(small);
    BitSet[] groups = groups(small);
    sweepAll(byPivot, pivot -> groups[pivot].stream().toArray());
    int[] all = IntStream.range(0, run.processes()).toArray();
    sweepAll(byPivot, _ -> all);
    byPivot.values().forEach(disjuncts -> disjuncts.forEach(it -> left.add(it.term())));
    return left.size() > term.disjuncts().size()
        ? term
        : new TermBuilder(meter).extreme(true, left);
  }

  /** A process that most disjuncts share, or else the one that the disjunct reads most often. */
  private Map<Integer, List<Disjunct>> byPivot(List<Disjunct> disjuncts) {
    int[] uses = new int[run.processes()];
    disjuncts.forEach(
        it -> IntStream.of(it.support().processes()).forEach(process -> uses[process]++));
    Map<Integer, List<Disjunct>> byPivot = new TreeMap<>();
    for (Disjunct disjunct : disjuncts) {
      int pivot = -1;
      long best = -1;
      for (int process : disjunct.support().processes()) {
        long score = uses[process] == disjuncts.size() ? Integer.MAX_VALUE : 0;
        for (Local local : disjunct.support().locals()) {
          score += local.process() == process ? 1 : 0;
        }
        pivot = score > best ? process : pivot;
        best = Math.max(best, score);
      }
      byPivot.computeIfAbsent(pivot, _ -> new ArrayList<>()).add(disjunct);
    }
    return byPivot;
  }

  /** By process, those that share a disjunct with it, or with one of those if they stay few. */
  private BitSet[] groups(List<Disjunct> disjuncts) {
    BitSet[] neighbours = new BitSet[run.processes()];
    for (Disjunct disjunct : disjuncts) {
      for (int process : disjunct.support().processes()) {
        neighbours[process] = neighbours[process] == null ? new BitSet() : neighbours[process];
        IntStream.of(disjunct.support().processes()).forEach(neighbours[process]::set);
      }
    }
    BitSet[] groups = neighbours.clone();
    for (int process = 0; process < groups.length; process++) {
      if (groups[process] != null && groups[process].cardinality() <= MOST_PROCESSES) {
        BitSet wider = new BitSet();
        neighbours[process].stream().forEach(other -> wider.or(neighbours[other]));
        groups[process] = wider.cardinality() <= MOST_PROCESSES ? wider : groups[process];
      }
    }
    return groups;
  }

  /** Removes the disjuncts that are refuted. Does nothing if that would cost too much. */
  private void sweepAll(Map<Integer, List<Disjunct>> byPivot, IntFunction<int[]> members) {
    long cost = 0;
    for (var entry : byPivot.entrySet()) {
      int[] processes = members.apply(entry.getKey());
      meter.charge(processes.length + entry.getValue().size());
      cost += IntStream.of(processes).mapToLong(cuts::width).sum();
      for (Disjunct disjunct : entry.getValue()) {
        cost += cuts.width(entry.getKey()) / 4 + 4 * disjunct.support().messages();
      }
    }
    if (cost <= MOST_PASSES * cuts.width()) {
      byPivot.forEach((pivot, disjuncts) -> sweep(pivot, disjuncts, members.apply(pivot)));
      byPivot.values().removeIf(List::isEmpty);
    }
  }

  private void sweep(int pivot, List<Disjunct> disjuncts, int[] members) {
    Set<Local> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Local> locals =
        disjuncts.stream()
            .flatMap(it -> it.support().locals().stream())
            .filter(it -> it.process() == pivot && seen.add(it))
            .toList();
    int[] states = SmallSupport.breakpoints(locals, pivot);
    meter.charge((long) states.length * locals.size());
    int[] events = new int[states.length - 1];
    Arrays.setAll(events, i -> run.first(pivot) + states[i + 1] - 1);
    ChainWindows windows = ChainWindows.projected(cuts, events, members, meter);
    RangeBounds bounds = new WindowBounds(run, windows, meter);
    disjuncts.removeIf(
        it -> {
          BitSet possible = bounds.possible(it.term(), windows.occupied());
          return possible.isEmpty()
              || it.support().messages() == 0
                  && BoxBisection.refutes(it.term(), it.support(), windows, possible, meter);
        });
  }
}
