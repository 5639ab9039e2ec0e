package io.cutcheck.importer;

import java.util.Arrays;
import java.util.List;

/**
 * The step of the coarsest clock that a process has used. One SDK may take starts, ends and span
 * events from different clocks, and a library may bring its own.
 */
final class ClockResolution {
  /** Microsecond and millisecond clocks, in nanoseconds. */
  private static final long[] COARSE_TICKS = {1_000, 1_000_000};

  private static final double LEAST_CHANCE = 1e-5;

  private ClockResolution() {}

  /** The coarsest unit in which most starts are whole, or more times than chance explains. */
  static long of(List<OtlpSpan> spans, List<SpanPoint> points) {
    long[] times = points.stream().mapToLong(point -> point.time).distinct().toArray();
    long resolution = 1;
    for (long tick : COARSE_TICKS) {
      long whole = Arrays.stream(times).filter(time -> time % tick == 0).count();
      if (2 * spans.stream().filter(span -> span.start() % tick == 0).count() > spans.size()
          || isBeyondChance(whole, (double) times.length * resolution / tick)) {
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
