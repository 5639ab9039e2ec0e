package io.cutcheck.detect.sum;

import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import java.util.List;
import java.util.stream.IntStream;

/** A mix of some sums is at most so much at every cut of a box, as a flow shows. */
final class CuttingPlane {
  final long[] factors;
  final long most;
  private final Flow flow;

  /** Whether a refutation rests on it. The others are left out of the proof. */
  boolean needed;

  CuttingPlane(long[] factors, long most, Flow flow) {
    this.factors = factors;
    this.most = most;
    this.flow = flow;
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
    return new SumBound(mix, most, new int[0], List.of(new SumBound.Window(0, 0, flow)));
  }
}
