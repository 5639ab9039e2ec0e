package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.verify.order.ChainWindows;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bounds a sum of locals over all the cuts of a slice, window by window. In each window every
 * process may take its best allowed state, whatever the others take. Where that is too loose, a
 * flow helps (weak duality; Picard 1976): a cut that has an arc's {@code from} has its {@code to},
 * so moving weight from the first to the second lowers no cut's total. An arc that the slice does
 * not imply is left out, which is always safe.
 */
final class SumCeiling {
  /** With more open events than so many for each that has a weight, only those are visited. */
  private static final int DENSE_EVENTS_A_WEIGHT = 24;

  private final GroundTerm sum;
  private final ConjunctSlice slice;
  private final ArcCheck arcs;
  private final RunningCeilings running;
  private final Meter meter;

  SumCeiling(
      GroundTerm sum, ConjunctSlice slice, ArcCheck arcs, RunningCeilings running, Meter meter) {
    this.running = running;
    this.sum = sum;
    this.slice = slice;
    this.arcs = arcs;
    this.meter = meter;
  }

  /** A bound on the sum. Flows are moved only where it is above {@code enough} without them. */
  long over(ChainWindows windows, List<SumBound.Window> flows, long enough, Run run) {
    long[] ceilings = running.of(guarded(run), windows);
    BitSet occupied = windows.occupied();
    for (SumBound.Window window : flows) {
      int first = occupied.nextSetBit(Math.max(0, window.firstTick()));
      int last = occupied.previousSetBit(Math.max(-1, window.lastTick()));
      meter.charge(1 + Math.max(0, last - first));
      if (first >= 0 && IntStream.rangeClosed(first, last).anyMatch(i -> ceilings[i] > enough)) {
        long ceiling = withFlow(window.flow(), windows.span(first, last));
        IntStream.rangeClosed(first, last)
            .forEach(i -> ceilings[i] = Math.min(ceilings[i], ceiling));
      }
    }
    long most = occupied.isEmpty() ? enough : Long.MIN_VALUE;
    for (int start = occupied.nextSetBit(0); start >= 0; ) {
      int end = occupied.nextClearBit(start);
      for (int window = start; window < end; window++) {
        most = Math.max(most, ceilings[window]);
      }
      start = occupied.nextSetBit(end);
    }

    return most;
  }

  /** The same sum, but each process is at its worst in the states that the slice forbids. */
  private GroundTerm guarded(Run run) {
    TermBuilder terms = new TermBuilder(run, meter);
    List<Part> parts = new ArrayList<>();
    for (Part part : Inequality.partsOf(sum)) {
      Local local = (Local) part.term();
      GroundTerm worst = new Constant(part.factor() > 0 ? local.min() : local.max());
      parts.add(new Part(part.factor(), terms.choice(slice.guard(local.process()), local, worst)));
    }
    return terms.sum(Inequality.constantOf(sum), parts);
  }

  private long withFlow(Flow flow, CutInterval cuts) {
    HappenedBefore order = cuts.order();
    meter.charge(10L * (flow.arcs() + order.processes()));
    long[] amounts = flow.amounts().clone();
    for (int arc = 0; arc < amounts.length; arc++) {
      if (amounts[arc] <= 0 || !arcs.isImplied(flow.from()[arc], flow.to()[arc])) {
        amounts[arc] = 0;
      }
    }
    if (DENSE_EVENTS_A_WEIGHT * (2L * flow.arcs() + changesIn(cuts)) < cuts.width()) {
      var sparse = new SparseCeiling(sum, cuts);
      for (int arc = 0; arc < amounts.length; arc++) {
        sparse.add(flow.from()[arc], -amounts[arc]);
        sparse.add(flow.to()[arc], amounts[arc]);
      }
      return sparse.value(slice, meter);
    }
    meter.charge(2 * cuts.width());
    // By process, the weight of its least state and then of each open event.
    long[][] weights = new long[order.processes()][];
    Arrays.setAll(weights, process -> new long[cuts.width(process) + 1]);
    Inequality.partsOf(sum).forEach(part -> spread(part, cuts, weights));
    // In a loop of their own, these cache misses overlap.
    for (int arc = 0; arc < amounts.length; arc++) {
      add(flow.from()[arc], -amounts[arc], cuts, weights);
      add(flow.to()[arc], amounts[arc], cuts, weights);
    }

    long ceiling = Inequality.constantOf(sum);
    for (int process = 0; process < weights.length; process++) {
      ceiling =
          Math.addExact(
              ceiling, best(weights[process], slice.guard(process), cuts.lower()[process]));
    }
    return ceiling;
  }

  private long changesIn(CutInterval cuts) {
    long changes = 0;
    for (Part part : Inequality.partsOf(sum)) {
      Local local = (Local) part.term();
      int process = local.process();
      changes += local.pieceAt(cuts.upper()[process]) - local.pieceAt(cuts.lower()[process]);
    }
    return changes;
  }

  private static void spread(Part part, CutInterval cuts, long[][] weights) {
    Local local = (Local) part.term();
    long[] own = weights[local.process()];
    int lower = cuts.lower()[local.process()];
    int piece = local.pieceAt(lower);
    own[0] = Math.multiplyExact(part.factor(), local.values()[piece]);
    for (; local.end(piece) < lower + own.length; piece++) {
      long change = Math.subtractExact(local.values()[piece + 1], local.values()[piece]);
      own[local.end(piece) - lower] = Math.multiplyExact(part.factor(), change);
    }
  }

  private static void add(int event, long amount, CutInterval cuts, long[][] weights) {
    int process = cuts.order().processOf(event);
    int place = Math.max(0, event - cuts.order().first(process) + 1 - cuts.lower()[process]);
    if (place < weights[process].length) {
      weights[process][place] = Math.addExact(weights[process][place], amount);
    }
  }

  /**
   * The greatest total of a state that the guard allows. The least state is taken to be allowed.
   */
  private static long best(long[] weights, GroundTerm guard, int lower) {
    long total = weights[0];
    long best = total;
    for (int place = 1; place < weights.length; place++) {
      total = Math.addExact(total, weights[place]);
      if (total > best && (!(guard instanceof Local local) || local.isTrueAt(lower + place))) {
        best = total;
      }
    }
    return best;
  }
}
