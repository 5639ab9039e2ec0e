package io.cutcheck.detect.window;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.interval.Passage;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.window.WrittenStretches.Stretch;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Shows that a predicate is unavoidable. Every schedule passes the <em>gate</em> of each tick: the
 * cuts that have the tick's event, and nothing that needs it. So one gate is enough in which the
 * solver finds no false cut.
 *
 * <p>Each round samples the ticks more densely, and gives the solver those gates whose least and
 * greatest cuts are furthest from false. Finding none proves nothing.
 */
final class GateSolver {
  private static final int TRIES_PER_ROUND = 12;
  private static final int GROWTH_OF_SAMPLES = 3;

  /** What a condition that compares nothing counts for, beside the margins of those that do. */
  private static final long DECISIVE = 1L << 40;

  /** The lower its margin, the further it seems from a false cut. */
  private record Gate(int tick, long margin, long effort) {}

  private final TickWindows windows;
  private final WrittenStretches negation;
  private final Meter meter;
  private final BitSet sampled = new BitSet();
  private final Queue<Gate> gates =
      new PriorityQueue<>(Comparator.comparingLong(Gate::margin).thenComparingInt(Gate::tick));

  /** The written function is 1 where the predicate is false. */
  GateSolver(TickWindows windows, WrittenStretches negation, Meter meter) {
    this.windows = windows;
    this.negation = negation;
    this.meter = meter;
  }

  Optional<Decision.Held> prove() {
    int ticks = windows.whole().last();
    try {
      for (int samples = 1; samples < ticks || !gates.isEmpty() || samples == 1; ) {
        samples = (int) Math.min(ticks + 1L, (long) GROWTH_OF_SAMPLES * samples);
        for (Stretch stretch : negation.all()) {
          sample(stretch.ticks(), samples);
        }
        Optional<Decision.Held> held = tryTheBest();
        if (held.isPresent() || ticks == 0) {
          return held;
        }
      }
      return Optional.empty();
    } catch (OutOfSteps _) {
      return Optional.empty();
    }
  }

  private void sample(TickRange ticks, int samples) {
    int stride = Math.ceilDiv(ticks.last() - ticks.first() + 1, samples);
    CutFunction margin = null;
    try {
      for (int tick = ticks.last(); tick >= Math.max(1, ticks.first()); tick -= stride) {
        if (sampled.get(tick)) {
          continue;
        }
        sampled.set(tick);
        if (margin == null) {
          margin = marginOf(negation.within(tick, negation.boxOf(ticks, meter), meter));
        }
        if (margin.least < 0) {
          offer(tick, margin);
        }
      }
    } catch (MemoryLimit.Exceeded | ArithmeticException _) {
      sampled.set(ticks.first(), ticks.last() + 1);
    }
  }

  private void offer(int tick, CutFunction margin) {
    CutBox box = boxOf(tick);
    long atLow = margin.within(CutBox.at(box.events(), box.low()), meter).least;
    long atCorners =
        atLow >= 0
            ? atLow
            : Math.max(atLow, margin.within(CutBox.at(box.events(), box.high()), meter).least);
    if (atCorners < 0) {
      gates.add(new Gate(tick, atCorners, windows.sizes().firstEffort()));
    }
  }

  /** Negative just where the condition is false, and the more so the more would have to change. */
  private static CutFunction marginOf(CutFunction condition) {
    return switch (condition.kind) {
      case NOT_NEGATIVE -> condition.operands[0];
      case MIN, MAX ->
          CutFunction.extreme(
              condition.kind == CutFunction.Kind.MAX,
              Arrays.stream(condition.operands)
                  .map(GateSolver::marginOf)
                  .toArray(CutFunction[]::new));
      default -> CutFunction.sum(-DECISIVE, new long[] {2 * DECISIVE}, condition);
    };
  }

  /** A gate that the solver leaves open comes back in the next round, with more effort. */
  private Optional<Decision.Held> tryTheBest() {
    List<Gate> open = new ArrayList<>();
    for (int tries = 0; tries < TRIES_PER_ROUND && !gates.isEmpty(); tries++) {
      Gate gate = gates.remove();
      CutBox box = boxOf(gate.tick);
      try {
        CutFunction function = negation.within(gate.tick, box, meter);
        WindowEncoding.Result result =
            function.isConstant()
                ? new WindowEncoding.Result(function.greatest, Optional.empty())
                : new WindowEncoding(windows.order(), box, function, 0, meter).solve(gate.effort);
        if (result.bound() <= 0) {
          return Optional.of(heldAt(gate.tick, box));
        } else if (result.better().isEmpty() && !function.isConstant()) {
          open.add(new Gate(gate.tick, gate.margin + 1, Math.multiplyExact(2, gate.effort)));
        }
      } catch (Circuit.TooLarge | MemoryLimit.Exceeded | ArithmeticException _) {
        // Another gate may fit.
      }
    }
    gates.addAll(open);
    return Optional.empty();
  }

  private CutBox boxOf(int tick) {
    int[] low = negation.boxOf(new TickRange(tick, tick), meter).low();
    int[] high = negation.boxOf(new TickRange(tick - 1, tick - 1), meter).high().clone();
    Arrays.setAll(high, process -> Math.max(high[process], low[process]));
    return new CutBox(windows.order().events(), low, high);
  }

  private Decision.Held heldAt(int tick, CutBox box) {
    Passage gate = Passage.justAfter(windows.order(), windows.order().timeline().hubEvent(tick));
    var inside = new Derivation.SolvedWindows(new int[0], box.openEvents(), box.openEvents());
    return new Decision.Held("gate+windows", box.low(), Optional.of(gate.proof(inside)), List.of());
  }
}
