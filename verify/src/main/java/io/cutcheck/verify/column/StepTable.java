package io.cutcheck.verify.column;

import io.cutcheck.verify.run.RankedBits;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.Optional;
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
  /** By key, its first series; and at the end the total. */
  public final int[] firstSeries;

  /** By key, its first step; and at the end the total. */
  public final int[] firstOfKey;

  /** By series, its process. */
  public final char[] processes;

  /** By series, its first step; and at the end the total. */
  public final int[] firstStep;

  /**
   * By process, what is added to its {@link #states}. For a variable that is 0. For a map it makes
   * them ascend through all series of a key, so that one search finds an entry.
   */
  public final int[] origins;

  /** By step, the state from which it holds, and its value. A map has a spare one at the end. */
  public final int[] states;

  public final long[] values;

  /** Bounds on all values, 0 included. */
  public final long least;

  public final long greatest;

  /** Null for a table that is made from another. */
  private final Column column;

  private RangeExtremes extremes;
  private RankedBits falls;
  private Optional<StepIndex> index;

  StepTable(
      Column column,
      int[] firstSeries,
      int[] firstOfKey,
      char[] processes,
      int[] firstStep,
      int[] origins,
      int[] states,
      long[] values) {
    this.column = column;

    this.firstSeries = firstSeries;
    this.processes = processes;
    this.firstStep = firstStep;
    this.states = states;
    this.values = values;
    this.firstOfKey = firstOfKey;
    this.origins = origins;
    long min = 0;
    long max = 0;
    for (int step = 0, end = steps(); step < end; step++) {
      min = Math.min(min, values[step]);
      max = Math.max(max, values[step]);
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

  /** Whether it has one value in each state, as a variable does. */
  public boolean isVariable() {
    return column != null
        && column.source() != Column.Source.ENTRY
        && column.source() != Column.Source.PRESENCE;
  }

  /** A variable always has one. Threads that race only make it twice. */
  public Optional<StepIndex> index(Run run) {
    Optional<StepIndex> known = index;
    if (known == null) {
      index = known = StepIndex.of(run, this);
    }
    return known;
  }

  /** The extremes of any range of its values. Threads that race only make them twice. */
  public RangeExtremes extremes() {
    RangeExtremes known = extremes;
    if (known == null) {
      extremes = known = new RangeExtremes(values, steps());
    }
    return known;
  }

  /** Whether some step after the first of these, up to the last, is below the one before it. */
  public boolean falls(int first, int last) {
    return falls().countUpTo(first) != falls().countUpTo(last);
  }

  /** Whether a good part of its steps go down, apart from those that start a series. */
  public boolean oftenFalls() {
    return 4L * (falls().countUpTo(steps() - 1) - processes.length) > steps();
  }

  private RankedBits falls() {
    RankedBits known = falls;
    if (known == null) {
      int[] bits = new int[steps() / Integer.SIZE + 1];
      for (int step = 1, end = steps(); step < end; step++) {
        bits[step >> 5] |= Long.compare(values[step], values[step - 1]) >>> 31 << step;
      }
      falls = known = new RankedBits(bits);
    }
    return known;
  }

  /** Whether this is of a map's entries, and the other says where that map has its keys. */
  public boolean impliesPresence(StepTable other) {
    return column != null
        && column.source() == Column.Source.ENTRY
        && new Column(Column.Source.PRESENCE, column.name(), null).equals(other.column);
  }

  /** Whether this is a variable that never changes on these processes. */
  public boolean isSteadyOn(int[] some) {
    return isVariable() && IntStream.of(some).allMatch(p -> firstStep[p + 1] == firstStep[p] + 1);
  }

  /** The table that is always 1 where this one, of a map, has a series. */
  public StepTable everHeld() {
    int[] ownStep = IntStream.rangeClosed(0, processes.length).toArray();
    long[] ones = new long[ownStep.length];
    Arrays.fill(ones, 1);
    int[] starts = new int[ownStep.length];
    for (int series = 0; series < processes.length; series++) {
      starts[series] = origins[processes[series]];
    }
    return new StepTable(null, firstSeries, firstSeries, processes, ownStep, origins, starts, ones);
  }
}
