package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maximises a weighted mix of a few sums over the cuts of a box, with one flow. Each call costs in
 * proportion to its box, so one instance serves many small boxes of an order.
 */
public final class MixMaximiser {
  private static final int STEPS_PER_EVENT = 6;

  /** A cut at which the mix is greatest, each sum's weight there, and the flow that proves it. */
  public record Optimum(int[] cut, long[] sums, Flow flow) {}

  private final EventOrder order;
  private final List<WeightedSum> sums;
  private final ClosureTuning tuning;
  private final Meter meter;

  /** By sum and process: the step at the last cut that was weighed, as the next is near. */
  private final int[][] steps;

  public MixMaximiser(EventOrder order, List<WeightedSum> sums, Meter meter) {
    this(order, sums, ClosureTuning.DEFAULT, meter);
  }

  MixMaximiser(EventOrder order, List<WeightedSum> sums, ClosureTuning tuning, Meter meter) {
    this.order = order;
    this.sums = sums;
    this.tuning = tuning;
    this.meter = meter;
    this.steps = new int[sums.size()][order.events().processCount()];
  }

  /** Whether the box between these two corners has no cuts. */
  public static boolean isEmpty(int[] least, int[] greatest) {
    return IntStream.range(0, least.length).anyMatch(process -> least[process] > greatest[process]);
  }

  /** Both corners are cuts of the order, and the first lies below the second. */
  public Optimum maximise(long[] factors, int[] least, int[] greatest) {
    return maximise(factors, least, greatest, Long.MIN_VALUE);
  }

  /** The same, but it may stop with any cut, once the flow shows that none reaches the bound. */
  Optimum maximise(long[] factors, int[] least, int[] greatest, long bound) {
    EventBox box = new EventBox(order, least, greatest);
    meter.charge((STEPS_PER_EVENT + factors.length) * ((long) box.size + least.length));
    long[] weightAtPlace = new long[box.size];
    long atLeast = 0;
    for (int sum = 0; sum < factors.length; sum++) {
      atLeast += factors[sum] * weightAt(sum, least);
      for (int process = 0; process < least.length && factors[sum] != 0; process++) {
        int placeOfState = box.from[process] + box.shift[process] - least[process] - 1;
        StepFunction part = sums.get(sum).part(process);
        for (int step = steps[sum][process]; part.end(step) <= greatest[process]; step++) {
          weightAtPlace[placeOfState + part.start(step + 1)] +=
              factors[sum] * (part.value(step + 1) - part.value(step));
        }
      }
    }
    if (Arrays.stream(weightAtPlace).noneMatch(weight -> weight > 0)) {
      return optimumAt(least, Flow.NONE);
    }
    Contraction contraction = new Contraction(ExactSegments.of(box, weightAtPlace));
    long needed = bound > atLeast ? bound - atLeast : 0;
    SlidingWindowFlow.solve(contraction.network, needed, tuning, meter);
    int[] cut =
        contraction.network.surplus() < needed
            ? least
            : contraction.cutOf(contraction.network.reachOfSurplus());
    return optimumAt(cut, contraction.flow());
  }

  private Optimum optimumAt(int[] cut, Flow flow) {
    long[] weights = new long[sums.size()];
    for (int sum = 0; sum < weights.length; sum++) {
      weights[sum] = weightAt(sum, cut);
    }
    return new Optimum(cut.clone(), weights, flow);
  }

  /** Also moves the sum's steps to this cut. */
  private long weightAt(int sum, int[] cut) {
    long weight = 0;
    for (int process = 0; process < cut.length; process++) {
      StepFunction part = sums.get(sum).part(process);
      steps[sum][process] = part.stepAt(cut[process], steps[sum][process]);
      weight += part.value(steps[sum][process]) - part.value(0);
    }
    return weight;
  }
}
