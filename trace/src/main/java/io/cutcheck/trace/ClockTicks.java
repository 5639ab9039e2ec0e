package io.cutcheck.trace;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The order that a bound on clock skew adds to a run, as a chain of virtual events. Each event with
 * a timestamp has two points in time: its {@code ts}, and its deadline, {@code ts + skew}. There is
 * a <em>tick</em> wherever a deadline is directly followed by a greater {@code ts}. So e precedes f
 * by the clocks exactly if {@code firstAfter(e) <= lastBefore(f)}. Ticks are numbered from 1.
 */
public final class ClockTicks {
  /** What {@link #firstAfter} gives for an event that precedes nothing by the clocks. */
  public static final int NEVER = Integer.MAX_VALUE;

  /** Integer timestamps are sorted by counting if they span at most so many values an event. */
  private static final int MOST_VALUES_PER_EVENT = 4;

  private static final int NONE = -1;

  private final BigDecimal skew;

  /** By event, the place of its timestamp among the run's, or {@link #NONE}. */
  private final int[] places;

  private final int[] lastBefore;
  private final int[] firstAfter;
  private final int count;

  /** The run's timestamps must all be comparable. */
  public ClockTicks(Trace trace, BigDecimal skew) {
    this.skew = skew;
    this.places = new int[trace.events().count()];
    int[] examples = placeEvents(trace.timestamps());
    this.lastBefore = new int[examples.length];
    this.firstAfter = new int[examples.length];
    Arrays.fill(firstAfter, NEVER);
    Timestamps.SkewOrder order = trace.timestamps().within(skew);
    int ticks = 0;
    for (int place = 0, passed = 0; place < examples.length; place++) {
      int before = passed;
      while (order.precedes(examples[passed], examples[place])) {
        firstAfter[passed++] = ticks + 1;
      }
      ticks += passed > before ? 1 : 0;
      lastBefore[place] = ticks;
    }
    this.count = ticks;
  }

  /** Fills {@link #places}, and returns an event for each different timestamp, in order. */
  private int[] placeEvents(Timestamps times) {
    int[] timed = IntStream.range(0, places.length).filter(times::has).toArray();
    Arrays.fill(places, NONE);
    var span = Arrays.stream(timed).mapToLong(times::floorOf).summaryStatistics();
    long width = span.getMax() - span.getMin();
    if (times.allIntegers()
        && timed.length > 0
        && width >= 0
        && width < (long) MOST_VALUES_PER_EVENT * timed.length) {
      return placeByCounting(times, timed, span.getMin(), (int) width + 1);
    }
    IntArrays.mergeSort(timed, times::compare);
    int different = 0;
    for (int event : timed) {
      if (different == 0 || times.compare(timed[different - 1], event) != 0) {
        timed[different++] = event;
      }
      places[event] = different - 1;
    }
    return Arrays.copyOf(timed, different);
  }

  private int[] placeByCounting(Timestamps times, int[] timed, long least, int width) {
    int[] byTime = new int[width];
    Arrays.fill(byTime, NONE);
    for (int event : timed) {
      byTime[(int) (times.floorOf(event) - least)] = event;
    }
    int[] examples = Arrays.stream(byTime).filter(event -> event != NONE).toArray();
    for (int place = 0; place < examples.length; place++) {
      byTime[(int) (times.floorOf(examples[place]) - least)] = place;
    }
    for (int event : timed) {
      places[event] = byTime[(int) (times.floorOf(event) - least)];
    }
    return examples;
  }

  public BigDecimal skew() {
    return skew;
  }

  public int count() {
    return count;
  }

  /** The last tick that the event needs by its own timestamp, or 0. */
  public int lastBefore(int event) {
    return places[event] == NONE ? 0 : lastBefore[places[event]];
  }

  /** The first tick that needs the event because of its own timestamp, or {@link #NEVER}. */
  public int firstAfter(int event) {
    return places[event] == NONE ? NEVER : firstAfter[places[event]];
  }
}
