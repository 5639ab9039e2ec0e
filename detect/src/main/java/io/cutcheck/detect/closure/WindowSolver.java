package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Solves flows only where the {@link TickCeiling} reaches the bound. Each stretch of such ticks is
 * a window: a box of cuts, and a small flow problem of its own. An instance serves one question.
 *
 * <p>Windows overlap by the events that are open at a single tick. One ends only where the next
 * starts at least that many events later, so together they hold at most about twice the order.
 */
final class WindowSolver {
  private static final int SIZE_TO_OVERLAP = 6;
  private static final int STEPS_PER_EVENT = 6;

  private record Stretch(int firstTick, int lastTick) {}

  /**
   * One window's flow, and the upper bound that it proves.
   *
   * @param cut the least cut that meets this bound, or null if the flow was not made maximal
   * @param quickBound the solver stops early for any bound above this
   */
  record Solved(Stretch stretch, long weight, int[] cut, Flow flow, long quickBound, long steps) {}

  private final EventOrder order;
  private final Timeline timeline;
  private final long[] weightOfEvent;
  private final ClosureTuning tuning;
  private final TickCeiling ceiling;
  private final FlowExpansion expansion;
  private final Meter meter;

  /** Where the timeline is of no help there is one window for every bound, worth keeping. */
  private final AtomicReference<Solved> lastSolved;

  // What the open events of the cut weigh. It follows the windows, so that each costs only its
  // size.
  private final int[] cursor;
  private long weightAtCursor;

  WindowSolver(
      EventOrder order,
      long[] weightOfEvent,
      ClosureTuning tuning,
      TickCeiling ceiling,
      AtomicReference<Solved> lastSolved,
      Meter meter) {
    this.order = order;
    this.weightOfEvent = weightOfEvent;
    this.tuning = tuning;
    this.ceiling = ceiling;
    this.lastSolved = lastSolved;
    this.meter = meter;
    timeline = order.timeline();
    expansion = new FlowExpansion(order, weightOfEvent);
    cursor = order.least();
  }

  /** The heaviest cut of the earliest window that reaches the bound, or else all their flows. */
  MaximumClosure.Result reach(long bound) {
    List<SumBound.Window> windows = new ArrayList<>();
    for (Stretch next = stretch(0, bound); next != null; next = stretch(next.lastTick + 1, bound)) {
      Solved solved = solve(next, bound);
      if (solved.weight >= bound) {
        return new MaximumClosure.Reached(solved.cut.clone());
      }
      windows.add(new SumBound.Window(next.firstTick, next.lastTick, solved.flow));
    }
    return new MaximumClosure.NotReached(timeline.chain(), windows);
  }

  /** The least of the heaviest cuts. No other of them has an earlier tick. */
  int[] heaviestCut() {
    long bound = goodGuess();
    int[] best = null;
    for (Stretch next = stretch(0, bound); next != null; next = stretch(next.lastTick + 1, bound)) {
      Solved solved = solve(next, bound);
      if (solved.weight >= bound) {
        best = solved.cut;
        bound = solved.weight + 1;
      }
    }
    return best;
  }

  /** The weight of some cut: the best under the highest ceiling, if that is cheap to find. */
  private long goodGuess() {
    int tick = ceiling.highestTick();
    boolean cheap = timeline.eventsOpenDuring(tick, tick) <= order.openCount() / SIZE_TO_OVERLAP;
    return cheap ? Math.max(0, solve(new Stretch(tick, tick), 0).weight) : 0;
  }

  /** The next stretch from this tick on, or null where the ceiling stays below the bound. */
  private Stretch stretch(int first, long bound) {
    while (first <= timeline.lastTick() && ceiling.at(first) < bound) {
      first++;
    }
    if (first > timeline.lastTick()) {
      return null;
    }
    int overlap = timeline.eventsOpenDuring(first, first);
    long limit = Math.max(tuning.boxEvents(), (long) SIZE_TO_OVERLAP * overlap);
    int last = first;
    for (int tick = first + 1; tick <= timeline.lastTick(); tick++) {
      int size = timeline.eventsOpenDuring(first, tick);
      int gap = size - timeline.eventsOpenDuring(first, last);
      if (size > limit || gap > Math.max(overlap, tuning.boxEvents() / 2)) {
        break;
      }
      last = ceiling.at(tick) >= bound ? tick : last;
    }
    return new Stretch(first, last);
  }

  private Solved solve(Stretch stretch, long bound) {
    Solved known = lastSolved.get();
    if (known != null && known.stretch.equals(stretch) && bound <= known.quickBound) {
      meter.charge(known.steps);
      return known;
    }
    int[] least = timeline.leastFrom(stretch.firstTick);
    EventBox box = new EventBox(order, least, timeline.greatestUpTo(stretch.lastTick));
    if (box.isEmpty()) {
      return new Solved(stretch, Long.MIN_VALUE, null, Flow.NONE, 0, 0);
    }
    long before = meter.used();
    meter.charge(STEPS_PER_EVENT * box.size());
    long below = weightOf(least);
    Contraction contraction = new Contraction(box, weightOfEvent);
    FlowNetwork network = contraction.network;
    long quick = SlidingWindowFlow.solve(network, bound - below, tuning, meter);
    long quickBound = quick == Long.MAX_VALUE ? quick : below + quick;
    int[] cut =
        bound > quickBound
            ? null
            : box.trim(contraction.cutOf(network.reachOfSurplus()), weightOfEvent);
    Flow flow = expansion.of(box, contraction);
    long steps = meter.used() - before;
    Solved solved = new Solved(stretch, below + network.surplus(), cut, flow, quickBound, steps);
    if (cut != null) {
      lastSolved.set(solved);
    }
    return solved;
  }

  private long weightOf(int[] cut) {
    for (int process = 0; process < cut.length; process++) {
      int first = order.events().first(process);
      weightAtCursor += sum(first + cursor[process], first + cut[process]);
      weightAtCursor -= sum(first + cut[process], first + cursor[process]);
      cursor[process] = cut[process];
    }
    return weightAtCursor;
  }

  private long sum(int from, int to) {
    long sum = 0;
    for (int event = from; event < to; event++) {
      sum += weightOfEvent[event];
    }
    return sum;
  }
}
