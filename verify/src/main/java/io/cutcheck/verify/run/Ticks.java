package io.cutcheck.verify.run;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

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

  private static final int MOST_BITS = 61;

  /** By event, the place of its timestamp among the distinct ones, from 1; 0 if it has none. */
  private final int[] ranks;

  private final int[] lastBefore;
  private final int[] firstAfter;

  /** Whether the skew orders two distinct timestamps, given by their places from 0. */
  private interface SkewTest {
    boolean precedes(int earlier, int later);
  }

  private Ticks(int[] ranks, int distinct, SkewTest test) {
    this.ranks = ranks;
    lastBefore = new int[distinct + 1];
    firstAfter = new int[distinct + 1];
    Arrays.fill(firstAfter, NONE);
    for (int later = 0, earlier = 0, ticks = 0; later < distinct; later++) {
      ticks += test.precedes(earlier, later) ? 1 : 0;
      while (test.precedes(earlier, later)) {
        firstAfter[++earlier] = ticks;
      }
      lastBefore[later + 1] = ticks;
    }
  }

  /** The skew is not negative. */
  public static Ticks of(Run run, BigDecimal skew) {
    if (run.hasIntegerTimestamps()) {
      return ofIntegers(run, run::timestampFloor, skew);
    }
    int scale = 0;
    BigDecimal least = null;
    BigDecimal greatest = null;
    for (int event = 0, events = run.events(); event < events; event++) {
      if (run.hasTimestamp(event)) {
        BigDecimal timestamp = run.timestamp(event);
        scale = Math.max(scale, timestamp.scale());
        least = least == null ? timestamp : least.min(timestamp);
        greatest = greatest == null ? timestamp : greatest.max(timestamp);
      }
    }
    int places = scale;
    BigDecimal origin = least == null ? BigDecimal.ZERO : least;
    if (least != null
        && greatest.subtract(origin).movePointRight(places).toBigInteger().bitLength()
            > MOST_BITS) {
      return ofDecimals(run, skew);
    }
    return ofIntegers(
        run,
        event -> run.timestamp(event).subtract(origin).movePointRight(places).longValueExact(),
        skew.movePointRight(places));
  }

  private static Ticks ofIntegers(Run run, IntToLongFunction timestamp, BigDecimal skew) {
    int[] ranks = new int[run.events()];
    var places = new Long2IntOpenHashMap();
    for (int event = 0; event < ranks.length; event++) {
      if (run.hasTimestamp(event)) {
        ranks[event] = places.computeIfAbsent(timestamp.applyAsLong(event), _ -> places.size() + 1);
      }
    }
    long[] sorted = places.keySet().toLongArray();
    LongArrays.radixSort(sorted);
    int[] sortedPlace = new int[sorted.length + 1];
    for (int place = 0; place < sorted.length; place++) {
      sortedPlace[places.get(sorted[place])] = place + 1;
    }
    Arrays.setAll(ranks, event -> sortedPlace[ranks[event]]);
    // Two longs differ by less than 2^64, so differences and the skew are compared unsigned.
    long whole =
        skew.min(new BigDecimal(Long.toUnsignedString(-1)))
            .setScale(0, RoundingMode.FLOOR)
            .longValue();
    return new Ticks(
        ranks,
        sorted.length,
        (earlier, later) -> Long.compareUnsigned(sorted[later] - sorted[earlier], whole) > 0);
  }

  private static Ticks ofDecimals(Run run, BigDecimal skew) {
    BigDecimal[] sorted =
        IntStream.range(0, run.events())
            .filter(run::hasTimestamp)
            .mapToObj(event -> run.timestamp(event).stripTrailingZeros())
            .distinct()
            .sorted()
            .toArray(BigDecimal[]::new);
    int[] ranks = new int[run.events()];
    Arrays.setAll(
        ranks, e -> run.hasTimestamp(e) ? Arrays.binarySearch(sorted, run.timestamp(e)) + 1 : 0);
    return new Ticks(
        ranks,
        sorted.length,
        (earlier, later) -> sorted[earlier].add(skew).compareTo(sorted[later]) < 0);
  }

  public int count() {
    return lastBefore[lastBefore.length - 1];
  }

  /** The last tick that the event's own timestamp puts before it, or 0. */
  public int lastBefore(int event) {
    return lastBefore[ranks[event]];
  }

  /** The first tick that the event's own timestamp puts after it, or {@link #NONE}. */
  public int firstAfter(int event) {
    return firstAfter[ranks[event]];
  }
}
