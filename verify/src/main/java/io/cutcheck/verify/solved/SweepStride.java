package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import java.util.Comparator;
import java.util.OptionalInt;
import java.util.stream.IntStream;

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

  private static final int PROCESSES_TRIED = 8;

  /** Halves share events, but are worth it if neither has more than this share of them. */
  private static final double WIDEST_HALF = 0.85;

  private final CliqueBound cliques;
  private final Meter meter;
  private final Backoff backoff = new Backoff();
  private int stride = 1;
  private int tries;
  private int misses;
  private long cases;

  SweepStride(HappenedBefore order, Meter meter) {
    this.meter = meter;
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
    cases = 0;
    if (!condition.root.isOpen() || !backoff.isDue()) {
      return condition.root.max == 0;
    }
    long before = cliques.casesCovered();
    boolean isRefuted = backoff.record(cliques.refutes(condition.root, cuts));
    cases = cliques.casesCovered() - before;
    tries++;
    misses += isRefuted ? 0 : 1;
    if (!isRefuted || cases > MANY_CASES) {
      stride = Math.max(1, windows / 2);
    } else if (cases < FEW_CASES && misses <= tries / TRIES_A_MISS) {
      stride = Math.clamp(2L * windows, stride, MOST_WINDOWS);
    }
    return isRefuted;
  }

  /**
   * Where to split the window that has just been left open, if it has many cases and falls into two
   * that are much narrower. Cliques often close both.
   */
  OptionalInt halvingEvent(CutInterval window) {
    OptionalInt best = OptionalInt.empty();
    long narrowest = (long) (WIDEST_HALF * window.width());
    for (int process : cases > MANY_CASES ? widestProcesses(window) : new int[0]) {
      int event =
          window.order().first(process) + window.lower()[process] + window.width(process) / 2;
      long wider =
          Math.max(
              window.with(meter, event).map(CutInterval::width).orElse(0L),
              window.without(meter, event).map(CutInterval::width).orElse(0L));
      best = wider < narrowest ? OptionalInt.of(event) : best;
      narrowest = Math.min(narrowest, wider);
    }
    return best;
  }

  private static int[] widestProcesses(CutInterval window) {
    return IntStream.range(0, window.lower().length)
        .filter(it -> window.width(it) > 0)
        .boxed()
        .sorted(Comparator.comparingInt(it -> -window.width(it)))
        .limit(PROCESSES_TRIED)
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
