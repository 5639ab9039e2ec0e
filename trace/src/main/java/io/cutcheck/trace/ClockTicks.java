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
  private final int[] firstAfter;

  /** The run's timestamps must all be comparable. */
  public ClockTicks(Trace trace, BigDecimal skew) {
    this.ranks = trace.timestampRanks();
    this.lastBefore = new int[ranks.count() + 1];
    this.firstAfter = new int[ranks.count() + 1];
    Arrays.fill(firstAfter, NEVER);
    Timestamps.SkewOrder order = trace.timestamps().within(skew);
    int ticks = 0;
    for (int rank = 1, passed = 1; rank <= ranks.count(); rank++) {
      int before = passed;
      while (order.precedes(ranks.example(passed), ranks.example(rank))) {
        firstAfter[passed++] = ticks + 1;
      }
      ticks += passed > before ? 1 : 0;
      lastBefore[rank] = ticks;
    }
  }

  public int count() {
    return lastBefore[ranks.count()];
  }

  /** The last tick that the event needs by its own timestamp, or 0. */
  public int lastBefore(int event) {
    return lastBefore[ranks.of(event)];
  }

  /** The last tick that any event in this one's causal past needs, itself included, or 0. */
  public int lastInPast(int event) {
    return lastBefore[ranks.latestInPast(event)];
  }

  /** The first tick that needs the event because of its own timestamp, or {@link #NEVER}. */
  public int firstAfter(int event) {
    return firstAfter[ranks.of(event)];
  }
}
