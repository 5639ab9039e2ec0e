package io.cutcheck.verify.run;

import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.trace.Timestamps;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * The order that a bound on clock skew adds to a run, as a chain of virtual events called ticks.
 * Event e precedes event f, that is ts(e) + skew is less than ts(f), exactly when {@code
 * firstAfter(e) <= lastBefore(f)}.
 *
 * <p>Sort the points ts and ts + skew of all events, the former first on ties. There is one tick,
 * numbered from 1, wherever a point ts + skew is directly followed by a point ts.
 */
public final class Ticks {
  /** The {@link #firstAfter} of an event that precedes no tick. */
  public static final int NONE = Integer.MAX_VALUE;

  /** The most by which two timestamps in fixed point differ. Its whole part is an unsigned long. */
  private static final BigDecimal WIDEST =
      BigDecimal.TWO.pow(Long.SIZE).subtract(BigDecimal.valueOf(1, Timestamps.PLACES));

  private final TimestampRanks ranks;

  // By the rank of a timestamp.
  private final int[] lastBefore;
  private final int[] firstAfter;

  /** The skew is not negative. */
  public Ticks(Run run, BigDecimal skew) {
    ranks = run.timestampRanks();
    lastBefore = new int[ranks.count() + 1];
    firstAfter = new int[lastBefore.length];
    Arrays.fill(firstAfter, NONE);
    BigDecimal capped = skew.min(WIDEST);
    long whole = capped.longValue();
    // Both terms may overflow, but their difference is small.
    long part = capped.scaleByPowerOfTen(Timestamps.PLACES).longValue() - whole * Timestamps.ONE;
    RankedTimes times = new RankedTimes(run, ranks);
    for (int later = 1, earlier = 1, ticks = 0; later < lastBefore.length; later++) {
      int first = earlier;
      while (run.hasFixedPointTimestamps()
          ? precedes(times, earlier, later, whole, part)
          : run.timestamp(ranks.example(earlier))
                  .add(skew)
                  .compareTo(run.timestamp(ranks.example(later)))
              < 0) {
        firstAfter[earlier++] = ticks + 1;
      }
      lastBefore[later] = ticks += earlier > first ? 1 : 0;
    }
  }

  private static boolean precedes(
      RankedTimes times, int earlier, int later, long whole, long part) {
    long fraction = times.fractions[later] - times.fractions[earlier];
    long borrowed = fraction < 0 ? 1 : 0;
    int order = Long.compareUnsigned(times.floors[later] - times.floors[earlier] - borrowed, whole);
    return order > 0 || order == 0 && fraction + borrowed * Timestamps.ONE > part;
  }

  public int count() {
    return lastBefore[lastBefore.length - 1];
  }

  /** The last tick that the event's own timestamp puts before it, or 0. */
  public int lastBefore(int event) {
    return lastBefore[ranks.of(event)];
  }

  /** The first tick that the event's own timestamp puts after it, or {@link #NONE}. */
  public int firstAfter(int event) {
    return firstAfter[ranks.of(event)];
  }
}
