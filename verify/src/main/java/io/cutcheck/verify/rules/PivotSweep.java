package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.ChainWindows;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.MergedWindows;
import io.cutcheck.verify.order.Windows;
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
import java.util.List;
import java.util.Map;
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

  /** What the sweeps may cost under each of the two orders, in passes over the interval. */
  private static final int MOST_PASSES_IN_GROUPS = 24;

  private static final int MOST_PASSES_IN_FULL = 64;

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
    sweepAll(byPivot, pivot -> groups[pivot].stream().toArray(), MOST_PASSES_IN_GROUPS);
    int[] all = IntStream.range(0, run.processes()).toArray();
    sweepAll(byPivot, _ -> all, MOST_PASSES_IN_FULL);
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
  private void sweepAll(
      Map<Integer, List<Disjunct>> byPivot, IntFunction<int[]> members, int mostPasses) {
    long cost = 0;
    for (var entry : byPivot.entrySet()) {
      int[] processes = members.apply(entry.getKey());
      meter.charge(processes.length + entry.getValue().size());
      cost += IntStream.of(processes).mapToLong(cuts::width).sum();
      for (Disjunct disjunct : entry.getValue()) {
        cost += 4 * disjunct.support().messages();
        for (Local local : disjunct.support().locals()) {
          cost += local.pieces() / 2;
        }
      }
    }
    if (cost <= mostPasses * cuts.width()) {
      byPivot.forEach((pivot, disjuncts) -> sweep(pivot, disjuncts, members.apply(pivot)));
      byPivot.values().removeIf(List::isEmpty);
    }
  }

  private void sweep(int pivot, List<Disjunct> disjuncts, int[] members) {
    BitSet changes = new BitSet();
    for (Disjunct disjunct : disjuncts) {
      for (int state : SmallSupport.breakpoints(disjunct.support().locals(), pivot)) {
        changes.set(state);
      }
    }
    int[] states = changes.stream().toArray();
    int[] events = new int[states.length - 1];
    Arrays.setAll(events, i -> run.first(pivot) + states[i + 1] - 1);
    ChainWindows windows = ChainWindows.projected(cuts, events, members, meter);
    RangeBounds shared = new WindowBounds(run, windows, meter);
    disjuncts.removeIf(
        disjunct -> {
          // A disjunct about one of many keys needs only the few windows in which that key changes.
          int[] own = SmallSupport.breakpoints(disjunct.support().locals(), pivot);
          meter.charge(4L * own.length);
          if (4 * own.length > states.length) {
            return isRefuted(disjunct, windows, shared);
          }
          Arrays.setAll(own, i -> Arrays.binarySearch(states, own[i]));
          Windows merged = new MergedWindows(windows, own);
          return isRefuted(disjunct, merged, new WindowBounds(run, merged, meter));
        });
  }

  private boolean isRefuted(Disjunct disjunct, Windows windows, RangeBounds bounds) {
    BitSet possible = bounds.possible(disjunct.term(), windows.occupied());
    return possible.isEmpty()
        || disjunct.support().messages() == 0
            && BoxBisection.refutes(disjunct.term(), disjunct.support(), windows, possible, meter);
  }
}
