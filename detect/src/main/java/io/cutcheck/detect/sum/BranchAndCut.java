package io.cutcheck.detect.sum;

import io.cutcheck.detect.closure.MixMaximiser;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.MovingCut;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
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
  private static final int WINDOW_EVENTS = 8_192;
  private static final int WINDOW_TO_OVERLAP = 3;
  private static final long STEPS_PER_DISPUTED_EVENT = 50;

  private final EventOrder order;
  private final FunctionOfSums function;

  private final MixMaximiser maximiser;
  private final long[] ids;
  private final double[] scales;
  private final Meter meter;

  /** The mixes that closed the last window, which often close the next one too. */
  private List<long[]> goodMixes;

  public BranchAndCut(EventOrder order, FunctionOfSums function, Meter meter) {
    this.order = order;
    this.function = function;
    this.meter = meter;
    meter.charge(2L * function.sums.stream().mapToLong(WeightedSum::changes).sum());
    this.maximiser = new MixMaximiser(order, function.sums, meter);
    this.ids = function.sums.stream().mapToLong(WeightedSum::id).toArray();
    this.scales = function.sums.stream().mapToDouble(WeightedSum::rootMeanSquare).toArray();

    this.goodMixes = List.of(new long[ids.length]);
  }

  /**
   * Empty if a box had to be split too often, or there is only one sum, whose range is quicker to
   * find.
   */
  public Optional<Conclusion> solve() {
    Optional<Conclusion> byValues =
        new SumSpaceSearch(function, ids, scales, List.of(), meter)
            .refute()
            .map(Conclusion::refuted);
    if (byValues.isPresent() || ids.length == 1) {
      return byValues;
    }
    return byWindows();
  }

  private Optional<Conclusion> byWindows() {
    Timeline timeline = order.timeline();
    IntArrayList chain = new IntArrayList();
    List<Derivation> windows = new ArrayList<>();
    long stretch = 1;
    for (int first = 0; first <= timeline.lastTick(); ) {
      int last = endOfWindow(timeline, first, stretch);
      int[] least = timeline.leastFrom(first);
      int[] greatest = timeline.greatestUpTo(last);
      Optional<Conclusion> plainly = withoutFlows(least, greatest);
      if (plainly.isEmpty() && stretch > 1) {
        stretch = Math.ceilDiv(stretch, 4);
        continue;
      }
      stretch = plainly.isPresent() ? 2 * stretch : 1;
      Optional<Conclusion> result =
          plainly.or(() -> settle(least, greatest, List.of(), List.of(), 0));
      if (!(result.orElse(null) instanceof Conclusion.Refuted(Derivation derivation))) {
        return result;
      }
      windows.add(derivation);
      first = last + 1;
      if (last < timeline.lastTick()) {
        chain.add(timeline.hubEvent(last + 1));
      }
    }
    return refuted(
        chain.isEmpty()
            ? windows.getFirst()
            : new Derivation.TimeSplit(chain.toIntArray(), windows));
  }

  /** The last tick of a window that is so many times the usual size. */
  private static int endOfWindow(Timeline timeline, int first, long stretch) {
    int overlap = timeline.eventsOpenDuring(first, first);
    long most = stretch * Math.max(WINDOW_EVENTS + overlap, (long) WINDOW_TO_OVERLAP * overlap);
    int last = first;
    while (last < timeline.lastTick() && timeline.eventsOpenDuring(first, last + 1) <= most) {
      last++;
    }
    return last;
  }

  /** Far from its thresholds, the function is false even if each process is free of the others. */
  private Optional<Conclusion> withoutFlows(int[] least, int[] greatest) {
    if (MixMaximiser.isEmpty(least, greatest)) {
      return Optional.empty();
    }
    List<CuttingPlane> planes = new ArrayList<>();
    for (int sum = 0; sum < ids.length; sum++) {
      Range range = function.sums.get(sum).rangeBetween(least, greatest, meter);
      for (long sign : new long[] {1, -1}) {
        long[] factors = new long[ids.length];
        factors[sum] = sign;
        planes.add(new CuttingPlane(factors, range.times(sign).greatest(), Flow.NONE));
      }
    }
    return new SumSpaceSearch(function, ids, scales, planes, meter)
        .refute()
        .map(derivation -> withBounds(planes, Conclusion.refuted(derivation)));
  }

  /** The planes hold in this box, and the cuts lie in it. */
  private Optional<Conclusion> settle(
      int[] least,
      int[] greatest,
      List<CuttingPlane> known,
      List<MixMaximiser.Optimum> cuts,
      int depth) {
    if (MixMaximiser.isEmpty(least, greatest)) {
      return refuted(Derivation.ELIMINATION);
    }
    List<CuttingPlane> planes = new ArrayList<>(known);
    Optional<Conclusion> result = addPlanes(least, greatest, planes, new ArrayList<>(cuts), depth);
    List<CuttingPlane> needed = planes.stream().skip(known.size()).filter(it -> it.needed).toList();
    if (depth == 0 && !needed.isEmpty() && needed.size() <= ids.length) {
      goodMixes = needed.stream().map(it -> it.factors).toList();
    }
    return result.map(conclusion -> withBounds(needed, conclusion));
  }

  /**
   * Adds a plane and a cut for one mix after another, until the box is settled or must be split.
   */
  private Optional<Conclusion> addPlanes(
      int[] least,
      int[] greatest,
      List<CuttingPlane> planes,
      List<MixMaximiser.Optimum> seen,
      int depth) {
    Iterator<long[]> inherited = goodMixes.iterator();
    long[] mix = seen.isEmpty() ? inherited.next() : null;
    while (true) {
      if (mix != null) {
        MixMaximiser.Optimum optimum = maximiser.maximise(mix, least, greatest);
        if (function.isTrueThroughout(SumBox.at(optimum.sums()))) {
          return Optional.of(Conclusion.witness(optimum.cut()));
        }

        seen.add(optimum);
        planes.add(new CuttingPlane(mix, SumBox.at(optimum.sums()).leastOf(mix), optimum.flow()));
      }
      SumSpaceSearch search = new SumSpaceSearch(function, ids, scales, planes, meter);
      if (search.refute().orElse(null) instanceof Derivation derivation) {
        return refuted(derivation);
      }
      if (depth == 0 && inherited.hasNext()) {
        mix = inherited.next();
        continue;
      }
      meter.charge(200L * seen.size() * ids.length);
      SumBox target = search.target();
      SeparatingMix next =
          new SeparatingMix(target, seen.stream().map(MixMaximiser.Optimum::sums).toList(), scales);
      mix = next.find().orElse(null);
      if (mix == null) {
        int event = branchingEvent(seen, next.shares, target);
        return split(least, greatest, planes, seen, event, depth + 1);
      }
    }
  }

  private Conclusion withBounds(List<CuttingPlane> planes, Conclusion conclusion) {
    List<SumBound> bounds =
        planes.stream().filter(it -> it.needed).map(it -> it.asBound(ids)).toList();
    return bounds.isEmpty()
        ? conclusion
        : conclusion.under(rest -> new Derivation.SumBounds(bounds, rest));
  }

  private Optional<Conclusion> split(
      int[] least,
      int[] greatest,
      List<CuttingPlane> planes,
      List<MixMaximiser.Optimum> seen,
      int event,
      int depth) {
    if (event < 0 || depth > EngineLimits.BRANCH_AND_CUT_DEPTH) {
      return Optional.empty();
    }
    List<Derivation> halves = new ArrayList<>();
    for (boolean with : new boolean[] {false, true}) {
      MovingCut corner = order.frontierAt(with, with ? least : greatest);
      corner.pass(event);
      corner.settle();
      List<MixMaximiser.Optimum> inside =
          seen.stream().filter(it -> order.events().isIn(event, it.cut()) == with).toList();
      Optional<Conclusion> result =
          settle(
              with ? corner.cut() : least, with ? greatest : corner.cut(), planes, inside, depth);
      if (!(result.orElse(null) instanceof Conclusion.Refuted(Derivation derivation))) {
        return result;
      }
      halves.add(derivation);
    }
    return refuted(new Derivation.TimeSplit(new int[] {event}, halves));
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
            effect += Math.abs(function.sums.get(sum).weightOf(event)) / scales[sum];
          }
          return effect;
        });
  }

  private static Optional<Conclusion> refuted(Derivation derivation) {
    return Optional.of(Conclusion.refuted(derivation));
  }
}
