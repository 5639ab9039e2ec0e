package io.cutcheck.importer;

import java.util.Arrays;
import java.util.List;

/**
 * The steps of the clocks that a process has used. One SDK may take starts, ends and span events
 * from different clocks, and a library may bring its own.
 */
final class ClockResolution {
  /** Microsecond and millisecond clocks, in nanoseconds. */
  private static final long[] COARSE_TICKS = {1_000, 1_000_000};

  private static final double LEAST_CHANCE = 1e-5;

  private ClockResolution() {}

  /** The coarsest unit in which most starts are whole numbers. */
  static long usual(List<OtlpSpan> spans) {
    return Arrays.stream(COARSE_TICKS)
        .filter(
            tick -> 2 * spans.stream().filter(it -> it.start() % tick == 0).count() > spans.size())
        .max()
        .orElse(1);
  }

  /**
   * The coarsest in which more times are whole than chance explains, if that is above the usual.
   */
  static long coarsest(List<SpanPoint> points, long usual) {
    long[] times = points.stream().mapToLong(point -> point.time).distinct().toArray();
    long resolution = usual;
    for (long tick : COARSE_TICKS) {
      long whole = Arrays.stream(times).filter(time -> time % tick == 0).count();
      if (tick > resolution && isBeyondChance(whole, (double) times.length * resolution / tick)) {
        resolution = tick;
      }
    }
    return resolution;
  }

  /** By the union bound: k or more happen with a chance of at most expected^k / k!. */
  private static boolean isBeyondChance(long count, double expected) {
    double logChance = 0;
    for (long k = 1; k <= count; k++) {
      logChance += Math.log(expected / k);
    }
    return logChance < Math.log(LEAST_CHANCE);
  }
}
