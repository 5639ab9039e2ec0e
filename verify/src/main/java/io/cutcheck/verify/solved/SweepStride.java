package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;

/**
 * Chooses where the sweep stops to try bounds and cliques. Neighbouring windows share most of their
 * events, so it takes several as one while they have few cases. With many, cliques cost more than
 * that saves. Only the cost depends on this.
 */
final class SweepStride {
  private static final int FEW_CASES = 200;
  private static final int MANY_CASES = 600;
  private static final int MOST_WINDOWS = 16;

  /** The stride grows only while at most one try in so many has failed. */
  private static final int TRIES_A_MISS = 32;

  private final CliqueBound cliques;
  private final Backoff backoff = new Backoff();
  private int stride = 1;
  private int tries;
  private int misses;

  SweepStride(HappenedBefore order, Meter meter) {
    cliques = new CliqueBound(order, meter);
  }

  /**
   * True only if the condition is false at all these cuts. If they are one window, the condition
   * has been moved to it.
   */
  boolean refutes(SlidingCondition condition, CutInterval cuts, int windows) {
    if (windows > stride) {
      return false;
    }
    condition.moveTo(cuts);
    if (!condition.root.isOpen() || !backoff.isDue()) {
      return condition.root.max == 0;
    }
    long before = cliques.casesCovered();
    boolean isRefuted = backoff.record(cliques.refutes(condition.root, cuts));
    long cases = cliques.casesCovered() - before;
    tries++;
    misses += isRefuted ? 0 : 1;
    if (!isRefuted || cases > MANY_CASES) {
      stride = Math.max(1, windows / 2);
    } else if (cases < FEW_CASES && misses <= tries / TRIES_A_MISS) {
      stride = Math.clamp(2L * windows, stride, MOST_WINDOWS);
    }
    return isRefuted;
  }
}
