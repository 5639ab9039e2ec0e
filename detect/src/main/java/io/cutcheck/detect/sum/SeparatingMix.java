package io.cutcheck.detect.sum;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Looks for a mix of some sums under which a box of weights beats all cuts seen so far. It points
 * from the nearest blend of those cuts to the box, and is found by pairwise Frank-Wolfe steps. If
 * there is none, the blend's cuts surround the box.
 */
final class SeparatingMix {
  private static final int MOST_ROUNDS = 200;
  private static final double GREATEST_FACTOR = 1 << 16;

  private final SumBox target;
  private final List<long[]> seen;
  private final double[] scales;

  /** The share of each cut in the blend. */
  final double[] shares;

  /** The scales say how much each sum typically varies. At least one cut has been seen. */
  SeparatingMix(SumBox target, List<long[]> seen, double[] scales) {
    this.target = target;
    this.seen = seen;
    this.scales = scales;
    this.shares = new double[seen.size()];
    shares[shares.length - 1] = 1;
  }

  Optional<long[]> find() {
    double[] blend = Arrays.stream(seen.getLast()).asDoubleStream().toArray();
    int rounds = 0;
    while (rounds < MOST_ROUNDS && moveCloser(blend)) {
      rounds++;
    }
    double[] direction = direction(blend);
    double largest = Arrays.stream(direction).map(Math::abs).max().orElseThrow();
    long[] factors =
        Arrays.stream(direction)
            .mapToLong(it -> Math.round(GREATEST_FACTOR * it / largest))
            .toArray();
    long needed = target.leastOf(factors);
    return seen.stream().allMatch(point -> SumBox.at(point).leastOf(factors) < needed)
        ? Optional.of(factors)
        : Optional.empty();
  }

  /** Moves weight from the blend's worst cut to the best of all, unless that gains nothing. */
  private boolean moveCloser(double[] blend) {
    double[] direction = direction(blend);
    double[] pulls = new double[shares.length];
    int best = 0;
    int worst = -1;
    for (int cut = 0; cut < shares.length; cut++) {
      for (int sum = 0; sum < blend.length; sum++) {
        pulls[cut] += direction[sum] * (seen.get(cut)[sum] - blend[sum]);
      }
      best = pulls[cut] > pulls[best] ? cut : best;
      worst = shares[cut] > 0 && (worst < 0 || pulls[cut] < pulls[worst]) ? cut : worst;
    }
    if (pulls[best] - pulls[worst] < 1e-12) {
      return false;
    }
    double length = 0;
    for (int sum = 0; sum < blend.length; sum++) {
      double way = (seen.get(best)[sum] - seen.get(worst)[sum]) / scales[sum];
      length += way * way;
    }
    double step = Math.min(shares[worst], (pulls[best] - pulls[worst]) / length);
    shares[worst] -= step;
    shares[best] += step;
    for (int sum = 0; sum < blend.length; sum++) {
      blend[sum] += step * (seen.get(best)[sum] - seen.get(worst)[sum]);
    }
    return true;
  }

  private double[] direction(double[] blend) {
    double[] direction = new double[blend.length];
    for (int sum = 0; sum < blend.length; sum++) {
      double nearest = Math.clamp(blend[sum], target.least()[sum], target.greatest()[sum]);
      direction[sum] = (nearest - blend[sum]) / (scales[sum] * scales[sum]);
    }
    return direction;
  }
}
