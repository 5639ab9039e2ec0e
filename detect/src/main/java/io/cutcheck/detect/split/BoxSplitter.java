package io.cutcheck.detect.split;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import java.util.Optional;

/**
 * Looks for a true cut of one formula, by branch and bound. The formula is restricted to the box,
 * and the box narrowed by what the formula needs. If that settles nothing, the cuts without some
 * event come next, and then those with it. So a witness is an early one.
 *
 * <p>Where bounds decide once a box is about as wide as the run's concurrency, the cost is the
 * formula's changes times their logarithm. Otherwise it can be exponential.
 */
public final class BoxSplitter {
  private static final int ROUNDS = 3;
  private static final int STEPS_PER_BOX = 20;
  private static final int FREE_BOXES = 8;

  private final TickBox box;
  private final ResidualRestrictor restrictor;
  private final RangePropagator propagator;
  private final SplitChooser chooser;
  private final Meter meter;
  private final long boxesPerChange;
  private long boxes;

  private BoxSplitter(EventOrder whole, boolean isRough, long boxesPerChange, Meter all) {
    Meter meter = all.share(Long.MAX_VALUE);
    meter.charge(whole.events().processCount());
    this.box = new TickBox(whole, isRough, meter);
    this.restrictor = new ResidualRestrictor(box, whole.events(), meter);
    this.propagator = new RangePropagator(box, whole.events(), meter);
    this.chooser = new SplitChooser(box, whole.events());
    this.boxesPerChange = boxesPerChange;
    this.meter = meter;
  }

  /**
   * A cut of a whole run at which the formula is true, or nothing if there is none.
   *
   * @param boxesPerChange into how many parts any box may be split for each of its open changes. An
   *     exponential search passes this in a small box, long before it would use up its steps
   * @throws OutOfSteps at that limit, or the meter's
   */
  public static Optional<int[]> trueCut(
      EventOrder whole, Formula formula, long boxesPerChange, Meter meter) {
    Residual residual = new ResidualCompiler(whole.trace().messages(), meter).of(formula);
    if (new BoxSplitter(whole, true, 1, meter).refutes(residual)) {
      return Optional.empty();
    }
    BoxSplitter splitter = new BoxSplitter(whole, false, boxesPerChange, meter);
    return splitter.search(residual, 0, Double.MAX_VALUE)
        ? Optional.of(splitter.box.leastCut())
        : Optional.empty();
  }

  /**
   * The messages that a formula reads, and their neighbours, are often all the order that it needs.
   */
  private boolean refutes(Residual residual) {
    try {
      return !search(residual, 0, Double.MAX_VALUE);
    } catch (OutOfSteps _) {
      return false;
    }
  }

  /** If it finds a true cut, the box is left with only such. */
  private boolean search(Residual given, int depth, double mostBoxes) {
    if (++boxes > mostBoxes || depth > EngineLimits.HALVING_DEPTH) {
      giveUp();
    }
    meter.charge(STEPS_PER_BOX);
    // Restricting would drop the messages that the split has settled at one end only.
    if (box.isRough && depth > 0 && !propagator.require(given, 1, 1)) {
      return false;
    }
    Residual rest = depth == 0 ? given : restrictor.restrict(given);
    for (int round = 0, mark = -1; round < ROUNDS && mark != box.mark(); round++) {
      mark = box.mark();
      if (!propagator.require(rest, 1, 1)) {
        return false;
      }
      rest = mark == box.mark() ? rest : restrictor.restrict(rest);
    }
    if (rest.range.isSingle()) {
      return !rest.range.isZero();
    } else if (rest.changes == 0) {
      giveUp(); // its bounds have overflowed, and no split can sharpen them
    }
    double most = Math.min(mostBoxes, boxes + boxesPerChange * (FREE_BOXES + rest.changes));
    int event = chooser.openEventOf(rest);
    int mark = box.mark();
    if (box.exclude(event) && search(rest, depth + 1, most)) {
      return true;
    }
    box.undo(mark);
    return box.include(event) && search(rest, depth + 1, most);
  }

  private void giveUp() {
    meter.allowOnly(0);
    meter.charge(1);
  }
}
