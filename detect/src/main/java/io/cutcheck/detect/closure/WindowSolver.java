package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import java.util.Optional;

/**
 * Solves exactly only where the {@link TickCeiling} reaches the bound: each stretch of such ticks
 * is a box, and a small flow problem of its own.
 *
 * <p>Boxes overlap by the events that are open at a single tick. A stretch ends only where the next
 * starts at least that many events later, so all boxes together hold at most about twice the order.
 */
final class WindowSolver {
  private static final int SIZE_TO_OVERLAP = 6;

  /** The least of the heaviest cuts of a box. */
  record Peak(long weight, int[] cut) {}

  private record Stretch(int firstTick, int lastTick) {}

  private final EventOrder order;
  private final Timeline timeline;
  private final long[] weightOfEvent;
  private final ClosureTuning tuning;
  final TickCeiling ceiling;

  // Where the hub is of no help there is one box for every bound. Its peak is found only once.
  private Stretch lastStretch;
  private Peak lastPeak;

  // What the open events of the cut weigh. It follows the boxes, so that each costs only its size.
  private final int[] cursor;
  private long weightAtCursor;

  WindowSolver(EventOrder order, long[] weightOfEvent, ClosureTuning tuning) {
    this.order = order;
    this.weightOfEvent = weightOfEvent;
    this.tuning = tuning;
    timeline = order.timeline();
    ceiling = new TickCeiling(order, weightOfEvent);
    cursor = order.least();
  }

  long upperBound() {
    return ceiling.at(ceiling.highestTick());
  }

  /** The peak of the earliest box that has a cut of at least this weight. */
  Optional<Peak> firstReaching(long bound) {
    for (Stretch next = stretch(0, bound); next != null; next = stretch(next.lastTick + 1, bound)) {
      Optional<Peak> peak = peakOf(next, bound);
      if (peak.isPresent()) {
        return peak;
      }
    }
    return Optional.empty();
  }

  /** The least of the heaviest cuts. No other of them has an earlier tick. */
  Peak highest() {
    long bound = goodGuess();
    Peak best = null;
    for (Stretch next = stretch(0, bound); next != null; next = stretch(next.lastTick + 1, bound)) {
      Optional<Peak> peak = peakOf(next, bound);
      if (peak.isPresent()) {
        best = peak.get();
        bound = best.weight + 1;
      }
    }
    return best;
  }

  /** The weight of some cut: the best under the highest ceiling, if that is cheap to find. */
  private long goodGuess() {
    int tick = ceiling.highestTick();
    boolean cheap = timeline.eventsOpenDuring(tick, tick) <= order.openCount() / SIZE_TO_OVERLAP;
    return cheap ? peakOf(new Stretch(tick, tick), 0).map(Peak::weight).orElse(0L) : 0;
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

  /** The peak of the stretch's box, unless it is below the bound. */
  private Optional<Peak> peakOf(Stretch stretch, long bound) {
    if (stretch.equals(lastStretch)) {
      return Optional.of(lastPeak).filter(peak -> peak.weight >= bound);
    }
    int[] least = timeline.leastFrom(stretch.firstTick);
    EventBox box = new EventBox(order, least, timeline.greatestUpTo(stretch.lastTick));
    if (box.isEmpty()) {
      return Optional.empty();
    }
    long below = weightOf(least);
    Contraction contraction = new Contraction(box, weightOfEvent);
    FlowNetwork network = contraction.network;
    SlidingWindowFlow.solve(network, bound - below, tuning);
    if (below + network.surplus() < bound) {
      return Optional.empty();
    }
    int[] cut = box.trim(contraction.cutOf(network.reachOfSurplus()), weightOfEvent);
    lastStretch = stretch;
    lastPeak = new Peak(below + network.surplus(), cut);
    return Optional.of(lastPeak);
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
