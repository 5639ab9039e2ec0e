package io.cutcheck.detect.sum;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Branch and bound over the weights of a few sums, with no regard to the run. It shows that a
 * function of them is false wherever some cutting planes allow, or else finds a box of weights that
 * they allow in part and on which it is true.
 */
final class SumSpaceSearch {
  private final FunctionOfSums function;
  private final long[] ids;
  private final double[] scales;
  private final List<CuttingPlane> planes;
  private final Meter meter;
  private final Set<CuttingPlane> used = new HashSet<>();
  private SumBox target;

  SumSpaceSearch(
      FunctionOfSums function,
      long[] ids,
      double[] scales,
      List<CuttingPlane> planes,
      Meter meter) {
    this.function = function;
    this.ids = ids;
    this.scales = scales;
    this.planes = planes;
    this.meter = meter;
  }

  /** Empty if there is a {@link #target}. */
  Optional<Derivation> refute() {
    Derivation derivation = refute(function.domain());
    if (derivation != null) {
      used.forEach(plane -> plane.needed = true);
    }
    return Optional.ofNullable(derivation);
  }

  /** A box on which the function is true, reaching to the domain's edges where it can. */
  SumBox target() {
    SumBox domain = function.domain();
    SumBox box = target;
    for (int sum = 0; sum < box.sums(); sum++) {
      SumBox higher = box.upTo(sum, domain.greatest()[sum]);
      box = function.isTrueThroughout(higher) ? higher : box;
      SumBox lower = box.from(sum, domain.least()[sum]);
      box = function.isTrueThroughout(lower) ? lower : box;
    }
    return box;
  }

  /** Null if a target was found. */
  private Derivation refute(SumBox box) {
    if (isClosed(box, true)) {
      return Derivation.BOUNDS;
    }
    if (function.isTrueThroughout(box)) {
      target = box;
      return null;
    }
    Split split = bestSplit(box);
    Derivation below = refute(box.upTo(split.sum, split.threshold - 1));
    Derivation atLeast = below == null ? null : refute(box.from(split.sum, split.threshold));
    return atLeast == null
        ? null
        : new Derivation.SumSplit(ids[split.sum], split.threshold, below, atLeast);
  }

  private record Split(int sum, long threshold) {}

  /**
   * Cuts off what a threshold of the function rules out; failing that, the largest slab that can be
   * closed at once, if it is a good share of the box; or else a half.
   */
  private Split bestSplit(SumBox box) {
    Split best = null;
    double bestShare = 0.25;
    int widest = 0;
    for (int sum = 0; sum < box.sums(); sum++) {
      long width = box.greatest()[sum] - box.least()[sum];
      widest =
          width / scales[sum] > (box.greatest()[widest] - box.least()[widest]) / scales[widest]
              ? sum
              : widest;
      for (boolean low : new boolean[] {true, false}) {
        long thickness = closedSlab(box, sum, low);
        Split split =
            new Split(
                sum, low ? box.least()[sum] + thickness : box.greatest()[sum] - thickness + 1);
        double share =
            thickness / (width + 1.0) + (thickness > 0 && isThreshold(split, low) ? 1 : 0);
        if (share > bestShare) {
          best = split;
          bestShare = share;
        }
      }
    }
    return best != null
        ? best
        : new Split(widest, Math.floorDiv(box.least()[widest] + box.greatest()[widest], 2) + 1);
  }

  /** Whether the function is false on the slab whatever the other sums are in the whole domain. */
  private boolean isThreshold(Split split, boolean low) {
    SumBox domain = function.domain();
    return function.isFalseThroughout(
        low
            ? domain.upTo(split.sum, split.threshold - 1)
            : domain.from(split.sum, split.threshold));
  }

  /** How many of the sum's lowest weights, or highest, can be closed at once. */
  private long closedSlab(SumBox box, int sum, boolean low) {
    long closed = 0;
    long open = box.greatest()[sum] - box.least()[sum] + 1;
    for (long probe = 1; probe < open && probe > closed; probe = closed + (open - closed) / 2) {
      SumBox slab =
          low
              ? box.upTo(sum, box.least()[sum] + probe - 1)
              : box.from(sum, box.greatest()[sum] - probe + 1);
      if (isClosed(slab, false)) {
        closed = probe;
      } else {
        open = probe;
      }
    }
    return closed;
  }

  private boolean isClosed(SumBox box, boolean forProof) {
    meter.charge(4L * function.size() + (long) planes.size() * box.sums());
    if (function.isFalseThroughout(box)) {
      return true;
    }
    for (CuttingPlane plane : planes) {
      if (plane.excludes(box)) {
        if (forProof) {
          used.add(plane);
        }
        return true;
      }
    }
    return false;
  }
}
