package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.SumBound;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Finds how much the open events of a cut can weigh: the maximum-weight closure problem (Picard
 * 1976; Chase and Garg 1998).
 *
 * <p>The order's own sweep gives a lower bound and the {@link TickCeiling} an upper one. Flows are
 * solved only for a bound between the two, and only in the windows where it could be reached, or on
 * a {@link SparseNetwork} if those are too many. Safe to share between threads. Some work is kept
 * for the next question, but neither an answer nor the steps that are charged for it depend on
 * earlier questions.
 */
public final class MaximumClosure {
  /** Whether some cut reaches a bound. */
  public sealed interface Result {}

  /** An early cut that does. */
  public record Reached(int[] cut) implements Result {}

  /** None does. The ceiling shows it outside these windows of the ticks that the chain gives. */
  public record NotReached(int[] chain, List<SumBound.Window> windows) implements Result {}

  /** With more ticks than one in so many at the bound, the windows cover much of the run. */
  private static final int TICKS_PER_HIGH_TICK = 4;

  private final EventOrder order;
  private final long[] weightOfEvent;
  private final ClosureTuning tuning;
  private final AtomicReference<WindowSolver.Solved> lastSolved = new AtomicReference<>();
  private TickCeiling ceiling;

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

  public Result reach(long bound, Meter meter) {
    Optional<int[]> cut = firstInSweep(bound, Math.min(tuning.glanceEvents(), order.openCount()));
    if (cut.isPresent()) {
      return new Reached(cut.get());
    }
    WindowSolver solver = solver(meter);
    if (bound <= ceiling().at(ceiling().highestTick())) {
      meter.charge(order.openCount());
      cut = firstInSweep(bound, order.openCount());
    }
    if (cut.isPresent()) {
      return new Reached(cut.get());
    }
    return refuteSparsely(bound, meter).orElseGet(() -> solver.reach(bound));
  }

  /** Worth a try where windows would cover much of the run, and few events weigh anything. */
  private Optional<Result> refuteSparsely(long bound, Meter meter) {
    if (order.hasGroups()
        || ceiling().ticksReaching(bound) <= order.timeline().lastTick() / TICKS_PER_HIGH_TICK
        || ceiling().weightyEvents() > order.openCount() / tuning.sparseness()) {
      return Optional.empty();
    }
    meter.charge(2L * order.openCount());
    SparseNetwork sparse = new SparseNetwork(order, weightOfEvent);
    SlidingWindowFlow.solve(sparse.network, bound, tuning, meter);
    if (sparse.network.surplus() >= bound) {
      return Optional.empty();
    }
    return Optional.of(
        new NotReached(new int[0], List.of(new SumBound.Window(0, 0, sparse.flow()))));
  }

  /** The least of the cuts that weigh most. */
  public int[] heaviestCut(Meter meter) {
    return solver(meter).heaviestCut().clone();
  }

  /** Up to so many ticks of the order's timeline, far apart, at which no cut can weigh much. */
  public List<Integer> lowestTicks(int count) {
    return ceiling().lowestTicks(count);
  }

  private WindowSolver solver(Meter meter) {
    meter.charge(2L * order.openCount());
    return new WindowSolver(order, weightOfEvent, tuning, ceiling(), lastSolved, meter);
  }

  private synchronized TickCeiling ceiling() {
    if (ceiling == null) {
      ceiling = new TickCeiling(order, weightOfEvent);
    }
    return ceiling;
  }

  /** The first cut of the sweep that reaches the bound, if that takes at most so many events. */
  private Optional<int[]> firstInSweep(long bound, int events) {
    long weight = 0;
    int done = 0;
    while (weight < bound || (done > 0 && !order.endsGroup(done - 1))) {
      if (done == events) {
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
