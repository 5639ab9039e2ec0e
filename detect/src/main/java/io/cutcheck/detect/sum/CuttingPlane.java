package io.cutcheck.detect.sum;

import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.closure.MixMaximiser;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.SumBound;
import java.util.List;
import java.util.stream.IntStream;

/** A mix of some sums is at most so much at every cut of a box, as flows show. */
final class CuttingPlane {
  final long[] factors;
  final long most;
  private final int[] chain;
  private final List<SumBound.Window> windows;

  /** Whether a refutation rests on it. The others are left out of the proof. */
  boolean needed;

  private CuttingPlane(long[] factors, long most, int[] chain, List<SumBound.Window> windows) {
    this.factors = factors;
    this.most = most;
    this.chain = chain;
    this.windows = windows;
  }

  /** For the box in which this is the optimum. */
  static CuttingPlane through(MixMaximiser.Optimum optimum, long[] factors) {
    long most = SumBox.at(optimum.sums()).leastOf(factors);
    return new CuttingPlane(
        factors, most, new int[0], List.of(new SumBound.Window(0, 0, optimum.flow())));
  }

  /** For all cuts of the order, and a mix that is one sum or its opposite. */
  static CuttingPlane overall(EventOrder order, long[] factors, WeightedSum mix, Meter meter) {
    MaximumClosure.Maximum most = new MaximumClosure(order, mix, meter).maximum();
    return new CuttingPlane(factors, most.weight(), most.beyond().chain(), most.beyond().windows());
  }

  boolean excludes(SumBox box) {
    return box.leastOf(factors) > most;
  }

  SumBound asBound(long[] ids) {
    List<SumBound.Multiple> mix =
        IntStream.range(0, ids.length)
            .filter(sum -> factors[sum] != 0)
            .mapToObj(sum -> new SumBound.Multiple(ids[sum], factors[sum]))
            .toList();
    return new SumBound(mix, most, chain, windows);
  }
}
