package io.cutcheck.verify.run;

import io.cutcheck.trace.TimestampRanks;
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
    // Two longs differ by less than 2^64, so differences and the skew are compared unsigned.
    long whole = skew.min(new BigDecimal(Long.toUnsignedString(-1))).longValue();
    for (int later = 1, earlier = 1, ticks = 0; later < lastBefore.length; later++) {
      int first = earlier;
      while (precedes(run, ranks.example(earlier), ranks.example(later), skew, whole)) {
        firstAfter[earlier++] = ticks + 1;
      }
      lastBefore[later] = ticks += earlier > first ? 1 : 0;
    }
  }

  private static boolean precedes(Run run, int earlier, int later, BigDecimal skew, long whole) {
    return run.hasIntegerTimestamps()
        ? Long.compareUnsigned(run.timestampFloor(later) - run.timestampFloor(earlier), whole) > 0
        : run.timestamp(earlier).add(skew).compareTo(run.timestamp(later)) < 0;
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
