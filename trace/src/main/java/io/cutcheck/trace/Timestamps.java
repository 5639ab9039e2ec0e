package io.cutcheck.trace;

import io.cutcheck.trace.primitives.ArrayHasher;
import io.cutcheck.trace.primitives.PackedLongs;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@code ts} of every event, exactly as written. A timestamp is kept as its floor and 18
 * decimal places, which holds nearly all; the rest are kept as {@link BigDecimal}s.
 */
public final class Timestamps {
  /** The most digits, written or implied by an exponent, of a timestamp that can be compared. */
  public static final int MOST_DIGITS = 2000;

  /** The decimal places of a {@link #fractionOf fraction}. */
  public static final int PLACES = 18;

  public static final long ONE = 1_000_000_000_000_000_000L;

  /** The order that a bound on clock skew adds to events that have a {@code ts} of their own. */
  public interface SkewOrder {
    /** Whether {@code ts(earlier) + skew < ts(later)}. */
    boolean precedes(int earlier, int later);
  }

  /** The first event of the run whose timestamp has each property, or -1. */
  public record Oddities(int beyond64Bits, int fractional, int incomparable) {}

  private final Events events;

  /** A bit for each event that has a timestamp. */
  private final long[] own;

  /** By event, the floor of its process's last timestamp so far. */
  private final PackedLongs floors;

  /** By process, the first state that has a timestamp. */
  private final int[] firstTimed;

  /** By event, in units of 1 / {@link #ONE}. */
  private final PackedLongs fractions;

  private final Map<Integer, BigDecimal> oversized;
  private final Oddities oddities;

  public Timestamps(
      Events events,
      long[] own,
      PackedLongs floors,
      PackedLongs fractions,
      Map<Integer, BigDecimal> oversized,
      Oddities oddities) {
    this.events = events;
    this.own = own;
    this.floors = floors;
    this.fractions = fractions;
    this.oversized = oversized;
    this.oddities = oddities;
    this.firstTimed = new int[events.processCount()];
    BitSet timed = BitSet.valueOf(own);
    for (int process = 0, next = timed.nextSetBit(0); process < firstTimed.length; process++) {
      int start = events.first(process);
      next = next >= 0 && next < start ? timed.nextSetBit(start) : next;
      firstTimed[process] = next < 0 ? Integer.MAX_VALUE : next - start + 1;
    }
  }

  /** Whether any event has a {@code ts}. */
  public boolean any() {
    return least() <= greatest();
  }

  /** The least {@code ts} of the run, rounded down. */
  public long least() {
    return floors.least;
  }

  public long greatest() {
    return floors.greatest;
  }

  /** Whether the event has a {@code ts} of its own. */
  public boolean has(int event) {
    return event < events.count() && (own[event >>> 6] >>> event & 1) != 0;
  }

  /** 1 if the event before this state has a {@code ts} of its own, and else 0. */
  public long stampedAt(int process, int state) {
    return state > 0 && has(events.event(process, state)) ? 1 : 0;
  }

  /** The last {@code ts} of the process up to this state, rounded down, or 0. */
  public long floorAt(int process, int state) {
    return state < firstTimed[process] ? 0 : floors.get(events.event(process, state));
  }

  /** The event's own {@code ts}, rounded down. One beyond 64 bits gives the nearest long. */
  public long floorOf(int event) {
    return floors.get(event);
  }

  /** What {@link #floorOf} leaves out, in units of 1 / {@link #ONE}. */
  public long fractionOf(int event) {
    return fractions.get(event);
  }

  /** Whether every {@code ts} is exactly its floor and its fraction. */
  public boolean allFixedPoint() {
    return oddities.beyond64Bits < 0 && oddities.incomparable < 0 && oversized.isEmpty();
  }

  /** The first event whose {@code ts}, rounded down, does not fit 64 bits; or -1. */
  public int firstBeyond64Bits() {
    return oddities.beyond64Bits;
  }

  /** The first event whose {@code ts} loses something by rounding; or -1. */
  public int firstFractional() {
    return oddities.fractional;
  }

  /**
   * The first event whose {@code ts} has over {@link #MOST_DIGITS}, as {@code 1e999999} has; or -1.
   * If there is one, the methods below must not be called.
   */
  public int firstIncomparable() {
    return oddities.incomparable;
  }

  /** Whether every {@code ts} is a 64-bit integer, so that {@link #floorOf} is exact. */
  public boolean allIntegers() {
    return oddities.beyond64Bits < 0 && oddities.fractional < 0;
  }

  /** The event's own {@code ts}. */
  public BigDecimal exact(int event) {
    BigDecimal kept = oversized.isEmpty() ? null : oversized.get(event);
    if (kept != null) {
      return kept;
    }
    BigDecimal floor = BigDecimal.valueOf(floors.get(event));
    return fractions.get(event) == 0
        ? floor
        : floor.add(BigDecimal.valueOf(fractions.get(event), PLACES)).stripTrailingZeros();
  }

  /** Compares two events' own timestamps exactly. */
  public int compare(int event, int other) {
    if (isOversized(event, other)) {
      return exact(event).compareTo(exact(other));
    }
    int byFloor = Long.compare(floors.get(event), floors.get(other));
    return byFloor != 0 ? byFloor : Long.compare(fractions.get(event), fractions.get(other));
  }

  /** The {@link #floorOf} each of some events. In a loop of their own, the cache misses overlap. */
  long[] floorsOf(int[] some, int count) {
    long[] found = new long[count];
    for (int at = 0; at < count; at++) {
      found[at] = floors.get(some[at]);
    }
    return found;
  }

  /** The exact order for a skew that is not negative, and has at most {@link #MOST_DIGITS}. */
  public SkewOrder within(BigDecimal skew) {
    SkewOrder general = (earlier, later) -> exact(earlier).add(skew).compareTo(exact(later)) < 0;
    if (skew.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) >= 0) {
      return general;
    }
    // Differences of timestamps that are not oversized have 18 places, so further ones don't count.
    long whole = skew.longValue();
    long part =
        skew.subtract(BigDecimal.valueOf(whole))
            .setScale(PLACES, RoundingMode.FLOOR)
            .unscaledValue()
            .longValue();
    return (earlier, later) -> {
      if (isOversized(earlier, later)) {
        return general.precedes(earlier, later);
      }
      long from = floors.get(earlier);
      long to = floors.get(later);
      long sum = fractions.get(earlier) + part;
      int byFloor = Long.compareUnsigned(to - from, sum >= ONE ? whole + 1 : whole);
      return to >= from
          && (byFloor > 0 || byFloor == 0 && (sum >= ONE ? sum - ONE : sum) < fractions.get(later));
    };
  }

  private boolean isOversized(int event, int other) {
    return !oversized.isEmpty() && (oversized.containsKey(event) || oversized.containsKey(other));
  }

  long memoryBytes() {
    return 8L * own.length
        + floors.memoryBytes()
        + fractions.memoryBytes()
        + (long) MemoryAccount.OVERSIZED_TIMESTAMP * oversized.size();
  }

  void addTo(ArrayHasher hash) {
    hash.add(own);
    floors.addTo(hash);
    fractions.addTo(hash);
    hash.add(oversized.size());
    new TreeMap<>(oversized).forEach((event, ts) -> hash.add(event + " " + EventDigest.textOf(ts)));
  }
}
