package io.cutcheck.verify.column;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Step functions of a process's state, one <em>series</em> for each key and each process that has
 * it. A series is 0 before its first step, and where there is no series the value is always 0. A
 * map has its own keys. A variable has the one key 0, and every process's series starts at state 0.
 *
 * <p>Series are numbered by key and then by process, and steps by series and then by state. The
 * arrays are shared: only read them. Safe to share between threads.
 */
public final class StepTable {
  private static final int NO_SERIES = -1;

  private static final int LONGEST_SCAN = 8;

  /** By key, its first series; and at the end the total. */
  public final int[] firstSeries;

  /** By series, its process. */
  public final char[] processes;

  /** By series, its first step; and at the end the total. */
  public final int[] firstStep;

  /** By step, the state from which it holds, and its value. */
  public final int[] states;

  public final long[] values;

  /** Bounds on all values, 0 included. */
  public final long least;

  public final long greatest;

  /** For a variable, which steps there are; null for a map. */
  public final StepIndex index;

  private final boolean[] rising;
  private RangeExtremes extremes;

  StepTable(
      StepIndex index,
      int[] firstSeries,
      char[] processes,
      int[] firstStep,
      int[] states,
      long[] values) {
    this.index = index;
    this.firstSeries = firstSeries;
    this.processes = processes;
    this.firstStep = firstStep;
    this.states = states;
    this.values = values;
    this.rising = new boolean[processes.length];
    long min = 0;
    long max = 0;
    for (int series = 0; series < rising.length; series++) {
      boolean rises = true;
      long last = Long.MIN_VALUE;
      for (int step = firstStep[series]; step < firstStep[series + 1]; step++) {
        rises &= values[step] >= last;
        last = values[step];
        min = Math.min(min, last);
        max = Math.max(max, last);
      }
      rising[series] = rises;
    }
    this.least = min;
    this.greatest = max;
  }

  public int keys() {
    return firstSeries.length - 1;
  }

  public int steps() {
    return firstStep[processes.length];
  }

  /** Gives the series of each key and process, or -1. A key may be negative. */
  public void findSeries(long[] keys, int[] ofProcesses, int count, int[] found) {
    for (int i = 0, guess = 0; i < count; i++) {
      found[i] = keys[i] < 0 ? NO_SERIES : series((int) keys[i], ofProcesses[i], guess);
      guess = found[i] == NO_SERIES ? guess : found[i];
    }
  }

  private int series(int key, int process, int guess) {
    int start = firstSeries[key];
    int end = firstSeries[key + 1];
    int near = guess >= start && guess < end && processes[guess] <= process ? guess : start;
    for (int stop = Math.min(end, near + LONGEST_SCAN); near < stop; near++) {
      if (processes[near] >= process) {
        return processes[near] == process ? near : NO_SERIES;
      }
    }
    return Math.max(NO_SERIES, Arrays.binarySearch(processes, near, end, (char) process));
  }

  /**
   * The last step before the end that starts at or before the state; or else the one before the
   * start. Both are steps of one series.
   */
  public int stepAt(int state, int start, int end) {
    int low = start - 1;
    for (int high = end; high - low > 1; ) {
      int middle = (low + high) >> 1;
      if (states[middle] <= state) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The greatest or least value of some steps of the series, both ends included. */
  public long extreme(boolean isGreatest, int series, int first, int last) {
    if (rising[series]) {
      return values[isGreatest ? last : first];
    }
    RangeExtremes known = extremes;
    if (known == null) {
      // Two threads may both build it; its fields are final, so either is whole when seen.
      known = new RangeExtremes(values, steps());
      extremes = known;
    }
    return known.extreme(isGreatest, first, last + 1);
  }

  /** Whether this is a variable that never changes on these processes. */
  public boolean isSteadyOn(int[] some) {
    return index != null && IntStream.of(some).allMatch(p -> firstStep[p + 1] == firstStep[p] + 1);
  }

  /** The table that is always 1 where this one, of a map, has a series. */
  public StepTable everHeld() {
    int[] ownStep = IntStream.rangeClosed(0, processes.length).toArray();
    long[] ones = new long[processes.length];
    Arrays.fill(ones, 1);
    return new StepTable(null, firstSeries, processes, ownStep, new int[ones.length], ones);
  }
}
