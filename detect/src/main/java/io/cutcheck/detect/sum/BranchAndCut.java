package io.cutcheck.detect.sum;

import io.cutcheck.detect.closure.MixMaximiser;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.SumBound;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides a function of a few sums by cutting planes over closures (after Bienstock and Zuckerberg
 * 2010), one window of the timeline after another.
 *
 * <p>One flow bounds a mix of the sums in a box of cuts. If the function is false at all weights
 * within the bounds so far, the box is closed. Otherwise the next mix is aimed at weights where it
 * is true. If the cuts seen so far surround those, the box is split on an event that they disagree
 * on. It is exact, and exponential only in the events of a window.
 */
public final class BranchAndCut {
  /** How the function came out. */
  public sealed interface Result {}

  public record TrueAt(int[] cut) implements Result {}

  public record NeverTrue(Derivation derivation) implements Result {}

  /** A box had to be split too often, or there is only one sum, whose range is quicker to find. */
  public record GaveUp() implements Result {}

  private static final int WINDOW_EVENTS = 8_192;
  private static final int WINDOW_TO_OVERLAP = 3;
  private static final long STEPS_PER_DISPUTED_EVENT = 50;
  private static final int FLOWS_PER_EASY_WINDOW = 3;

  private final EventOrder order;
  private final FunctionOfSums function;
  private final List<long[]> weights;
  private final MixMaximiser maximiser;
  private final long[] ids;
  private final double[] scales;
  private final Meter meter;

  /** The mixes that closed the last window, which often close the next one too. */
  private List<long[]> goodMixes;

  /** For each sum, how many more mixes have pushed it up than down. */
  private final int[] pushed;

  private int flows;

  public BranchAndCut(EventOrder order, FunctionOfSums function, Meter meter) {
    this.order = order;
    this.function = function;
    this.meter = meter;
    meter.charge(2L * function.sums.size() * order.events().count());
    this.weights = function.sums.stream().map(it -> it.weights(order.events())).toList();
    this.maximiser = new MixMaximiser(order, weights, meter);
    this.ids = function.sums.stream().mapToLong(it -> it.id(order.trace().events())).toArray();
    this.scales = weights.stream().mapToDouble(BranchAndCut::rootMeanSquare).toArray();
    this.pushed = new int[ids.length];
    this.goodMixes = List.of(new long[ids.length]);
  }

  private static double rootMeanSquare(long[] weights) {
    double squares = 1;
    for (long weight : weights) {
      squares += (double) weight * weight;
    }
    return Math.sqrt(squares / (weights.length + 1));
  }

  public Result solve() {
    Optional<Derivation> byValues =
        new SumSpaceSearch(function, ids, scales, List.of(), meter).refute();
    if (byValues.isPresent()) {
      return new NeverTrue(byValues.get());
    }
    if (ids.length == 1) {
      return new GaveUp();
    }
    List<CuttingPlane> overall = new ArrayList<>();
    return withBounds(overall, byWindows(overall));
  }

  private Result byWindows(List<CuttingPlane> overall) {
    Timeline timeline = order.timeline();
    IntArrayList chain = new IntArrayList();
    List<Derivation> windows = new ArrayList<>();
    for (int first = 0, last; first <= timeline.lastTick(); first = last + 1) {
      int overlap = timeline.eventsOpenDuring(first, first);
      long most = Math.max(WINDOW_EVENTS + overlap, (long) WINDOW_TO_OVERLAP * overlap);
      last = first;
      while (last < timeline.lastTick() && timeline.eventsOpenDuring(first, last + 1) <= most) {
        last++;
      }
      if (overall.isEmpty()
          && first > 0
          && flows > FLOWS_PER_EASY_WINDOW * (windows.size() + FLOWS_PER_EASY_WINDOW)) {
        overall.addAll(boundsOnEachSum());
      }
      Result result =
          settle(timeline.leastFrom(first), timeline.greatestUpTo(last), overall, List.of(), 0);
      if (!(result instanceof NeverTrue(Derivation derivation))) {
        return result;
      }
      windows.add(derivation);
      if (last < timeline.lastTick()) {
        chain.add(timeline.hubEvent(last + 1));
      }
    }
    return new NeverTrue(
        chain.isEmpty()
            ? windows.getFirst()
            : new Derivation.TimeSplit(chain.toIntArray(), windows));
  }

  /** Each sum's own extreme over the whole order, on the side where the mixes have pushed it. */
  private List<CuttingPlane> boundsOnEachSum() {
    List<CuttingPlane> planes = new ArrayList<>();
    for (int sum = 0; sum < ids.length; sum++) {
      long sign = pushed[sum] < 0 ? -1 : 1;
      long[] factors = new long[ids.length];
      factors[sum] = sign;
      long[] signed =
          sign > 0 ? weights.get(sum) : Arrays.stream(weights.get(sum)).map(it -> -it).toArray();
      planes.add(
          CuttingPlane.overall(
              order,
              factors,
              signed,
              sign * function.sums.get(sum).weightAt(order.least()),
              meter));
    }
    return planes;
  }

  /** The planes hold in this box, and the cuts lie in it. */
  private Result settle(
      int[] least,
      int[] greatest,
      List<CuttingPlane> known,
      List<MixMaximiser.Optimum> cuts,
      int depth) {
    if (IntStream.range(0, least.length).anyMatch(p -> least[p] > greatest[p])) {
      return new NeverTrue(Derivation.ELIMINATION);
    }
    List<CuttingPlane> planes = new ArrayList<>(known);
    List<MixMaximiser.Optimum> seen = new ArrayList<>(cuts);
    Result result = null;
    Iterator<long[]> inherited = goodMixes.iterator();
    for (long[] mix = seen.isEmpty() ? inherited.next() : null; result == null; ) {
      if (mix != null) {
        MixMaximiser.Optimum optimum = maximiser.maximise(mix, least, greatest);
        if (function.isTrueThroughout(SumBox.at(optimum.sums()))) {
          return new TrueAt(optimum.cut());
        }
        flows++;
        for (int sum = 0; sum < mix.length; sum++) {
          pushed[sum] += Long.signum(mix[sum]);
        }
        seen.add(optimum);
        planes.add(CuttingPlane.through(optimum, mix));
      }
      SumSpaceSearch search = new SumSpaceSearch(function, ids, scales, planes, meter);
      if (search.refute().orElse(null) instanceof Derivation derivation) {
        result = new NeverTrue(derivation);
      } else if (depth == 0 && inherited.hasNext()) {
        mix = inherited.next();
      } else {
        meter.charge(200L * seen.size() * ids.length);
        SeparatingMix next =
            new SeparatingMix(
                search.target(), seen.stream().map(MixMaximiser.Optimum::sums).toList(), scales);
        mix = next.find().orElse(null);
        result =
            mix != null
                ? null
                : split(
                    least,
                    greatest,
                    planes,
                    seen,
                    branchingEvent(seen, next.shares, search.target()),
                    depth + 1);
      }
    }
    List<CuttingPlane> needed = planes.stream().skip(known.size()).filter(it -> it.needed).toList();
    if (depth == 0 && !needed.isEmpty() && needed.size() <= ids.length) {
      goodMixes = needed.stream().map(it -> it.factors).toList();
    }
    return withBounds(needed, result);
  }

  private Result withBounds(List<CuttingPlane> planes, Result result) {
    List<SumBound> bounds =
        planes.stream().filter(it -> it.needed).map(it -> it.asBound(ids)).toList();
    return result instanceof NeverTrue(Derivation rest) && !bounds.isEmpty()
        ? new NeverTrue(new Derivation.SumBounds(bounds, rest))
        : result;
  }

  private Result split(
      int[] least,
      int[] greatest,
      List<CuttingPlane> planes,
      List<MixMaximiser.Optimum> seen,
      int event,
      int depth) {
    if (event < 0 || depth > EngineLimits.BRANCH_AND_CUT_DEPTH) {
      return new GaveUp();
    }
    List<Derivation> halves = new ArrayList<>();
    for (boolean with : new boolean[] {false, true}) {
      MovingCut corner = order.frontierAt(with, with ? least : greatest);
      corner.pass(event);
      corner.settle();
      List<MixMaximiser.Optimum> inside =
          seen.stream().filter(it -> order.events().isIn(event, it.cut()) == with).toList();
      Result result =
          settle(
              with ? corner.cut() : least, with ? greatest : corner.cut(), planes, inside, depth);
      if (!(result instanceof NeverTrue(Derivation derivation))) {
        return result;
      }
      halves.add(derivation);
    }
    return new NeverTrue(new Derivation.TimeSplit(new int[] {event}, halves));
  }

  private int branchingEvent(List<MixMaximiser.Optimum> seen, double[] shares, SumBox target) {
    BranchingEvent candidates =
        new BranchingEvent(order, seen.stream().map(MixMaximiser.Optimum::cut).toList(), shares);
    meter.charge(STEPS_PER_DISPUTED_EVENT * candidates.disputedCount());
    SumBox domain = function.domain();
    int[] bounded =
        IntStream.range(0, ids.length)
            .filter(
                sum ->
                    target.least()[sum] > domain.least()[sum]
                        || target.greatest()[sum] < domain.greatest()[sum])
            .toArray();
    return candidates.choose(
        event -> {
          double effect = 0;
          for (int sum : bounded) {
            effect += Math.abs(weights.get(sum)[event]) / scales[sum];
          }
          return effect;
        });
  }
}
