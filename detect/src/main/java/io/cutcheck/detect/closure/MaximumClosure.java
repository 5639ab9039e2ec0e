package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Galloping;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.trace.Events;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds how much a cut can weigh: the maximum-weight closure problem (Picard 1976; Chase and Garg
 * 1998). An instance serves one question.
 *
 * <p>The order's own sweep gives a lower bound and the {@link TickCeiling} an upper one. Each
 * stretch of ticks where the ceiling reaches the bound is a <em>window</em>: a box of cuts, and a
 * small flow problem of its own. Windows overlap by the events that are open at a single tick. One
 * ends only where the next starts at least that many events later, so together they hold at most
 * about twice the order. Where they would hold much of it, a {@link CausalFlow} is tried first. For
 * a sum that seldom changes, such as a count of lease holders, that comes before all else.
 */
public final class MaximumClosure {
  /** Whether some cut reaches a bound. */
  public sealed interface Result {}

  /** An early cut that does. */
  public record Reached(int[] cut) implements Result {}

  /** None does. The ceiling shows it outside these windows of the ticks that the chain gives. */
  public record NotReached(int[] chain, List<SumBound.Window> windows) implements Result {
    /** The evidence that the sum which was solved weighs at most so much. */
    public SumBound bounding(WeightedSum sum, long most) {
      return new SumBound(List.of(new SumBound.Multiple(sum.id(), 1)), most, chain, windows);
    }
  }

  /** A cut that weighs most, and the evidence that none weighs more. */
  public record Maximum(int[] cut, long weight, NotReached beyond) {}

  /** What the sums of one question on one order pass on to each other. It changes no result. */
  public static final class Carried {
    private final PartTotals gains = new PartTotals();
    private final PartTotals heights = new PartTotals();
  }

  private record Window(int firstTick, int lastTick) {}

  private static final int SIZE_TO_OVERLAP = 6;
  private static final int PASSES_PER_FLOW = 20;
  private static final int EVENTS_PER_TRIED = 16;
  private static final int FEW_TOKENS = 3;

  private static final long[] ONCE = {1};

  private final EventOrder order;
  private final WeightedSum sum;
  private final ClosureTuning tuning;
  private final Meter meter;
  private final MixMaximiser maximiser;
  private Carried carried = new Carried();
  private TickCeiling ceiling;

  public MaximumClosure(EventOrder order, WeightedSum sum, Meter meter) {
    this(order, sum, ClosureTuning.DEFAULT, meter);
  }

  MaximumClosure(EventOrder order, WeightedSum sum, ClosureTuning tuning, Meter meter) {
    this.order = order;
    this.sum = sum;
    this.tuning = tuning;
    this.meter = meter;
    this.maximiser = new MixMaximiser(order, List.of(sum), tuning, meter);
  }

  public MaximumClosure carrying(Carried fromOthers) {
    carried = fromOthers;
    return this;
  }

  public Result reach(long bound) {
    return firstInSweep(bound)
        .or(() -> suitsCausalFlow(bound) ? refuteCausally(bound) : Optional.empty())
        .orElseGet(() -> firstInWindows(bound));
  }

  /** Whether the ceiling and a few small flows show that no cut reaches the bound. */
  public boolean plainlyStaysBelow(long bound) {
    return eventsInWindows(bound) <= order.openCount() / PASSES_PER_FLOW
        && firstInWindows(bound) instanceof NotReached;
  }

  public Maximum maximum() {
    return maximumFrom(order.least());
  }

  /** The same, where a cut is known. The more it weighs, the fewer windows need a flow. */
  public Maximum maximumFrom(int[] known) {
    int[] guess = goodGuess();
    int[] best = sum.weightAt(known) > sum.weightAt(guess) ? known : guess;
    long weight = sum.weightAt(best);
    List<SumBound.Window> flows = new ArrayList<>();
    for (Window next = window(0, weight + 1);
        next != null;
        next = window(next.lastTick + 1, weight + 1)) {
      int[] heavier = solve(next, weight + 1, flows).orElse(best);
      weight = sum.weightAt(heavier);
      best = heavier;
    }
    return new Maximum(best, weight, new NotReached(order.timeline().chain(), flows));
  }

  /** Up to so many ticks of the order's timeline, far apart, at which no cut can weigh much. */
  public List<Integer> lowestTicks(int count) {
    return ceiling().lowestTicks(count);
  }

  /** Weighs evenly spaced cuts of the sweep, which needs no pass over it. */
  private Optional<Result> firstInSweep(long bound) {

    Events events = order.events();
    int[] ranks = order.ranks();
    int[] cut = order.least();
    int[] greatest = order.greatest();
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros(ranks.length / tuning.sweepSamples());
    int samples = (order.openCount() >> shift) + 1;
    meter.charge(sum.changes() + samples / 2L);
    long[] gains =
        carried.gains.of(
            sum,
            samples,
            (part, process, sign, totals) -> {
              int beforeFirst = events.first(process) - 1;
              int last = part.stepAt(greatest[process]);
              for (int step = part.stepAt(cut[process]) + 1; step <= last; step++) {
                totals[ranks[beforeFirst + part.start(step)] >> shift] +=
                    sign * (part.value(step) - part.value(step - 1));
              }
            });
    int taken = 0;
    for (long weight = sum.weightAt(cut); weight < bound; weight += gains[taken++]) {
      if (taken == gains.length) {
        return Optional.empty();
      }
    }
    for (int process = 0; process < cut.length; process++) {
      int first = events.first(process);
      int end = first + greatest[process];
      cut[process] = Galloping.firstAbove(ranks, (taken << shift) - 1, first, end) - first;
    }
    return Optional.of(new Reached(cut));
  }

  /** For a few tokens, that may spare the timeline. */
  private boolean suitsCausalFlow(long bound) {
    return sum.changes() <= order.openCount() / tuning.rareness() && bound <= FEW_TOKENS
        || eventsInWindows(bound) > sum.changes();
  }

  private long eventsInWindows(long bound) {
    long events = 0;
    for (Window next = window(0, bound); next != null; next = window(next.lastTick + 1, bound)) {
      events += order.timeline().eventsOpenDuring(next.firstTick, next.lastTick);
    }
    return events;
  }

  /** A sum on which this fails mostly shows that in the first part of the run. */
  private Optional<Result> refuteCausally(long bound) {
    long gain = bound - sum.weightAt(order.least());
    Function<int[], Optional<Flow>> upTo =
        cut -> CausalFlow.below(gain, new EventBox(order, order.least(), cut), sum, meter);
    return upTo.apply(order.cutAt(order.openCount() / EVENTS_PER_TRIED))
        .flatMap(_ -> upTo.apply(order.greatest()))
        .map(flow -> new NotReached(new int[0], List.of(new SumBound.Window(0, 0, flow))));
  }

  private Result firstInWindows(long bound) {
    List<SumBound.Window> flows = new ArrayList<>();
    for (Window next = window(0, bound); next != null; next = window(next.lastTick + 1, bound)) {
      Optional<int[]> cut = solve(next, bound, flows);
      if (cut.isPresent()) {
        return new Reached(cut.get());
      }
    }
    return new NotReached(order.timeline().chain(), flows);
  }

  /** Some cut: the best under the highest ceiling, if that is cheap to find. */
  private int[] goodGuess() {
    int tick = ceiling().highestTick();
    return order.timeline().eventsOpenDuring(tick, tick) > order.openCount() / SIZE_TO_OVERLAP
        ? order.least()
        : solve(new Window(tick, tick), Long.MIN_VALUE, new ArrayList<>()).orElseGet(order::least);
  }

  /** The next window from this tick on, or null where the ceiling stays below the bound. */
  private Window window(int from, long bound) {
    Timeline timeline = order.timeline();
    TickCeiling heights = ceiling();
    int first = from;
    while (first <= timeline.lastTick() && heights.at(first) < bound) {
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
      last = heights.at(tick) >= bound ? tick : last;
    }
    return new Window(first, last);
  }

  /** The window's heaviest cut, if that reaches the bound. Adds the flow that shows which. */
  private Optional<int[]> solve(Window window, long bound, List<SumBound.Window> flows) {
    int[] least = order.timeline().leastFrom(window.firstTick);
    int[] greatest = order.timeline().greatestUpTo(window.lastTick);
    if (MixMaximiser.isEmpty(least, greatest)) {
      flows.add(new SumBound.Window(window.firstTick, window.lastTick, Flow.NONE));
      return Optional.empty();
    }
    MixMaximiser.Optimum optimum = maximiser.maximise(ONCE, least, greatest, bound);
    flows.add(new SumBound.Window(window.firstTick, window.lastTick, optimum.flow()));
    return optimum.sums()[0] >= bound ? Optional.of(optimum.cut()) : Optional.empty();
  }

  private TickCeiling ceiling() {
    if (ceiling == null) {
      meter.charge(order.openCount() + 2L * sum.changes());
      ceiling = new TickCeiling(order, sum, carried.heights);
    }
    return ceiling;
  }
}
