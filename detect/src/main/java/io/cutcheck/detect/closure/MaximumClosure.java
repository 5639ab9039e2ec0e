package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.EventOrder;
import java.util.List;
import java.util.Optional;

/**
 * How much the open events of a cut can weigh (Picard 1976; Chase and Garg 1998).
 *
 * <p>The order's own sweep is a lower bound and the {@link TickCeiling} an upper one. Flows are
 * solved only for a bound between the two, and only in the boxes where it could be reached. Work is
 * kept for the next question, but no answer depends on earlier ones. Not safe to share between
 * threads.
 */
public final class MaximumClosure {
  private final EventOrder order;
  private final long[] weightOfEvent;
  private final ClosureTuning tuning;
  private WindowSolver peaks;
  private WindowSolver.Peak highest;

  /** No cut weighs more than this. */
  private long upperBound = Long.MAX_VALUE;

  /** No cut of the sweep weighs more than this. */
  private long sweepBound = Long.MAX_VALUE;

  /**
   * The weights are kept, not copied: don't change them afterwards. Their magnitudes must add up to
   * less than 2^62.
   */
  public MaximumClosure(EventOrder order, long[] weightOfEvent) {
    this(order, weightOfEvent, ClosureTuning.DEFAULT);
  }

  MaximumClosure(EventOrder order, long[] weightOfEvent, ClosureTuning tuning) {
    this.order = order;
    this.weightOfEvent = weightOfEvent;
    this.tuning = tuning;
  }

  /** An early cut whose open events weigh at least the bound, or empty if there is none. */
  public Optional<int[]> cutWeighingAtLeast(long bound) {
    Optional<int[]> cut = firstInSweep(bound, Math.min(tuning.glanceEvents(), order.openCount()));
    if (cut.isPresent() || bound > upperBound()) {
      return cut;
    }
    cut =
        firstInSweep(bound, order.openCount())
            .or(() -> peaks().firstReaching(bound).map(peak -> peak.cut().clone()));
    if (cut.isEmpty()) {
      upperBound = bound - 1;
    }
    return cut;
  }

  public long maximum() {
    if (highest == null) {
      highest = peaks().highest();
      upperBound = highest.weight();
    }
    return highest.weight();
  }

  /** The least cut that weighs the {@link #maximum}. */
  public int[] heaviestCut() {
    maximum();
    return highest.cut().clone();
  }

  /** Up to so many ticks of the order's timeline, far apart, at which no cut can weigh much. */
  public List<Integer> lowestTicks(int count) {
    return peaks().ceiling.lowestTicks(count);
  }

  /** A flow that proves that no cut weighs as much as the bound. */
  public Flow flow(long bound) {
    EventBox box = EventBox.of(order);
    Contraction contraction = new Contraction(box, weightOfEvent);
    SlidingWindowFlow.solve(contraction.network, bound, tuning);
    if (contraction.network.surplus() >= bound) {
      throw new IllegalArgumentException("a cut weighs at least " + bound);
    }
    return FlowExpansion.of(box, contraction, weightOfEvent);
  }

  private long upperBound() {
    return Math.min(peaks().upperBound(), upperBound);
  }

  private WindowSolver peaks() {
    if (peaks == null) {
      peaks = new WindowSolver(order, weightOfEvent, tuning);
    }
    return peaks;
  }

  /** The first cut of the sweep that reaches the bound, if that takes at most so many events. */
  private Optional<int[]> firstInSweep(long bound, int events) {
    if (bound > sweepBound) {
      return Optional.empty();
    }
    long weight = 0;
    int done = 0;
    while (weight < bound || (done > 0 && !order.endsGroup(done - 1))) {
      if (done == events) {
        sweepBound = events == order.openCount() ? bound - 1 : sweepBound;
        return Optional.empty();
      }
      weight += weightOfEvent[order.eventAt(done++)];
    }
    int[] cut = order.least();
    for (int rank = 0; rank < done; rank++) {
      cut[order.events().processOf(order.eventAt(rank))]++;
    }
    return Optional.of(EventBox.of(order).trim(cut, weightOfEvent));
  }
}
