package io.cutcheck.verify.column;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Builds the {@link StepTable} of a map. A first pass over its changes marks those that change the
 * column's value, and only those are sorted by key, by counting. No pass branches on a value.
 */
final class MapTableBuilder {
  private static final int STEPS_PER_CHANGE = 4;

  private final MapChanges map;
  private final Column column;
  private final int[] origins;
  private final int[] firstOfKey;

  /** A bit for each change that is a step. */
  private final long[] marks;

  // By step.
  private int[] states;
  private long[] values;
  private char[] owners;

  MapTableBuilder(Run run, Column column) {
    this.map = run.map(column.name()).orElseThrow();
    this.column = column;
    this.origins = new int[run.processes()];
    Arrays.setAll(origins, process -> run.first(process) + process);
    this.firstOfKey = new int[map.keyCount() + 1];
    this.marks = new long[map.first(origins.length) / Long.SIZE + 1];
  }

  StepTable build(Meter meter) {
    meter.charge((long) STEPS_PER_CHANGE * map.first(origins.length));
    long[] last = new long[map.keyCount()];
    for (int process = 0; process < origins.length; process++) {
      mark(map.first(process), map.first(process + 1), last);
    }
    for (int key = 1; key < firstOfKey.length; key++) {
      firstOfKey[key] += firstOfKey[key - 1];
    }
    states = new int[firstOfKey[last.length] + 1];
    values = new long[states.length];
    owners = new char[states.length];
    place(firstOfKey.clone());
    return inSeries();
  }

  private long valueOf(int change) {
    boolean isEntry = column.source() == Column.Source.ENTRY;
    return column.tested(isEntry ? map.value(change) : map.isRemoval(change) ? 0 : 1);
  }

  /** For the changes of one process. Before and after, the last value of each key is 0. */
  private void mark(int start, int end, long[] last) {
    for (int change = start; change < end; change++) {
      int key = map.key(change);
      long value = valueOf(change);
      long isStep = (value - last[key] | last[key] - value) >>> 63;
      last[key] = value;
      marks[change >> 6] |= isStep << change;
      firstOfKey[key + 1] += (int) isStep;
    }
    for (int change = start; change < end; change++) {
      last[map.key(change)] = 0;
    }
  }

  private void place(int[] next) {
    for (int word = 0, process = 0; word < marks.length; word++) {
      for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
        int change = word << 6 | Long.numberOfTrailingZeros(bits);
        while (change >= map.first(process + 1)) {
          process++;
        }
        int step = next[map.key(change)]++;
        states[step] = origins[process] + map.state(change);
        values[step] = valueOf(change);
        owners[step] = (char) process;
      }
    }
  }

  /** The owners of the steps make way for those of the series. */
  private StepTable inSeries() {
    int[] firstSeries = new int[firstOfKey.length];
    int[] firstStep = new int[states.length];
    int series = 0;
    for (int key = 1, step = 0; key < firstOfKey.length; key++) {
      for (int process = -1; step < firstOfKey[key]; step++) {
        int isFirst = process - owners[step] >>> 31;
        process = owners[series] = owners[step];
        firstStep[series] = step;
        series += isFirst;
      }
      firstSeries[key] = series;
    }
    firstStep[series] = states.length - 1;
    return new StepTable(
        column,
        firstSeries,
        firstOfKey,
        Arrays.copyOf(owners, series),
        IntArrays.trim(firstStep, series + 1),
        origins,
        states,
        values);
  }
}
