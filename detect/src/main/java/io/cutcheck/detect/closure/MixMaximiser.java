package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import java.util.Arrays;
import java.util.List;

/**
 * Maximises a weighted mix of a few sums over the cuts of a box, with one flow. Each call costs in
 * proportion to its box, so one instance serves many small boxes of an order.
 */
public final class MixMaximiser {
  private static final int STEPS_PER_EVENT = 8;

  /** A cut at which the mix is greatest, each sum's weight there, and the flow that proves it. */
  public record Optimum(int[] cut, long[] sums, Flow flow) {}

  private final EventOrder order;
  private final Meter meter;

  /** For each sum and event, the weight of all events with lower numbers. */
  private final long[][] totals;

  private final long[] mixed;
  private final FlowExpansion expansion;

  /** Each sum is given as the weights of all events. */
  public MixMaximiser(EventOrder order, List<long[]> weights, Meter meter) {
    this.order = order;
    this.meter = meter;
    this.totals = weights.stream().map(MixMaximiser::runningTotals).toArray(long[][]::new);
    this.mixed = new long[order.events().count()];
    this.expansion = new FlowExpansion(order, mixed);
  }

  private static long[] runningTotals(long[] weights) {
    long[] totals = new long[weights.length + 1];
    for (int event = 0; event < weights.length; event++) {
      totals[event + 1] = totals[event] + weights[event];
    }
    return totals;
  }

  /** Both corners are cuts of the order, and the first lies below the second. */
  public Optimum maximise(long[] factors, int[] least, int[] greatest) {
    EventBox box = new EventBox(order, least, greatest);
    meter.charge((STEPS_PER_EVENT + factors.length) * (box.size() + least.length));
    for (int process = 0; process < least.length; process++) {
      mix(factors, box.from(process), box.to(process));
    }
    Contraction contraction = new Contraction(box, mixed);
    SlidingWindowFlow.solve(contraction.network, Long.MIN_VALUE, ClosureTuning.DEFAULT, meter);
    int[] cut = contraction.cutOf(contraction.network.reachOfSurplus());
    return new Optimum(cut, sumsAt(cut), expansion.of(box, contraction));
  }

  private void mix(long[] factors, int from, int to) {
    Arrays.fill(mixed, from, to, 0);
    for (int sum = 0; sum < factors.length; sum++) {
      long[] total = totals[sum];
      for (int event = from; factors[sum] != 0 && event < to; event++) {
        mixed[event] += factors[sum] * (total[event + 1] - total[event]);
      }
    }
  }

  private long[] sumsAt(int[] cut) {
    long[] sums = new long[totals.length];
    for (int sum = 0; sum < sums.length; sum++) {
      for (int process = 0; process < cut.length; process++) {
        int first = order.events().first(process);
        sums[sum] += totals[sum][first + cut[process]] - totals[sum][first];
      }
    }
    return sums;
  }
}
