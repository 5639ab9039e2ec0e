package io.cutcheck.trace;

import java.math.BigDecimal;
import java.util.Arrays;

/**
 * The order that a bound on clock skew adds to a run, as a chain of virtual events. Each event with
 * a timestamp has two points in time: its {@code ts}, and its deadline, {@code ts + skew}. There is
 * a <em>tick</em> wherever a deadline is directly followed by a greater {@code ts}. So e precedes f
 * by the clocks exactly if some tick lies between e's deadline and f's {@code ts}. Ticks are
 * numbered from 1.
 */
public final class ClockTicks {
  /** What {@link #firstAfter} gives for an event that precedes nothing by the clocks. */
  public static final int NEVER = Integer.MAX_VALUE;

  private final TimestampRanks ranks;

  // By the rank of a timestamp.
  private final int[] lastBefore;

  // By event, since neighbouring events have ranks far apart.
  private final int[] firstAfter;
  private final int[] lastInPast;

  /** The run's timestamps must all be comparable. */
  public ClockTicks(Trace trace, BigDecimal skew) {
    this.ranks = trace.timestampRanks();
    this.lastBefore = new int[ranks.count() + 1];
    int[] deadlines = new int[ranks.count() + 1];
    Arrays.fill(deadlines, NEVER);
    Timestamps.SkewOrder order = orderOfRanks(trace.timestamps(), skew);
    int ticks = 0;
    for (int rank = 1, passed = 1; rank <= ranks.count(); rank++) {
      int before = passed;
      while (order.precedes(passed, rank)) {
        deadlines[passed++] = ticks + 1;
      }
      ticks += passed > before ? 1 : 0;
      lastBefore[rank] = ticks;
    }
    this.firstAfter = new int[trace.events().count()];
    this.lastInPast = new int[firstAfter.length];
    trace
        .events()
        .inStep(
            (from, to) -> {
              for (int event = from; event < to; event++) {
                firstAfter[event] = deadlines[ranks.of(event)];
                lastInPast[event] = lastBefore[ranks.latestInPast(event)];
              }
            });
  }

  /**
   * Integers that differ by more than the skew differ by more than its whole part, and the other
   * way round.
   */
  private Timestamps.SkewOrder orderOfRanks(Timestamps times, BigDecimal skew) {
    if (!times.allIntegers()
        || !times.allFixedPoint()
        || skew.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) >= 0) {
      Timestamps.SkewOrder ofEvents = times.within(skew);
      return (earlier, later) -> ofEvents.precedes(ranks.example(earlier), ranks.example(later));
    }
    long[] floors = ranks.floors(times);
    long whole = skew.longValue();
    return (earlier, later) ->
        Long.compareUnsigned(floors[later - 1] - floors[earlier - 1], whole) > 0;
  }

  public int count() {
    return lastBefore[ranks.count()];
  }

  /** The last tick that the event needs by its own timestamp, or 0. */
  public int lastBefore(int event) {
    return lastBefore[ranks.of(event)];
  }

  /**
   * Whether {@link #lastBefore} is {@link #lastInPast}. Mostly an event has the latest time in its
   * past.
   */
  boolean needsLastByItself(int event) {
    return ranks.of(event) == ranks.latestInPast(event) || lastBefore(event) == lastInPast[event];
  }

  /** The last tick that any event in this one's causal past needs, itself included, or 0. */
  public int lastInPast(int event) {
    return lastInPast[event];
  }

  /** The first tick that needs the event because of its own timestamp, or {@link #NEVER}. */
  public int firstAfter(int event) {
    return firstAfter[event];
  }
}
