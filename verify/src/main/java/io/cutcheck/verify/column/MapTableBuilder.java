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

  private static final int BATCH = 512;

  private final MapChanges map;
  private final Column column;
  private final int[] origins;
  private final int[] firstOfKey;

  /** Whether its values are those of the map. Otherwise each series is 1 and 0 in turn. */
  private final boolean hasValues;

  /** A bit for each change that is a step. */
  private final long[] marks;

  private final long[] batch = new long[BATCH];

  // By step.
  private int[] states;
  private long[] values;
  private char[] owners;

  MapTableBuilder(Run run, Column column) {
    this.map = run.map(column.name()).orElseThrow();
    this.column = column;
    this.hasValues = column.source() == Column.Source.ENTRY && column.test() == null;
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

  /** For the changes of one process. Before and after, the last value of each key is 0. */
  private void mark(int start, int end, long[] last) {
    for (int from = start; from < end; from += BATCH) {
      int count = Math.min(BATCH, end - from);
      read(from, count);
      markBatch(from, count, last);
    }
    for (int change = start; change < end; change++) {
      last[map.key(change)] = 0;
    }
  }

  private void read(int from, int count) {
    if (column.source() == Column.Source.ENTRY) {
      for (int i = 0; i < count; i++) {
        batch[i] = map.value(from + i);
      }
    } else {
      for (int i = 0; i < count; i++) {
        batch[i] = map.presence(from + i);
      }
    }
    if (column.test() != null) {
      column.test().apply(batch, 0, count, batch);
    }
  }

  private void markBatch(int from, int count, long[] last) {
    for (int i = 0; i < count; i++) {
      int key = map.key(from + i);
      long difference = batch[i] ^ last[key];
      long isStep = (difference | -difference) >>> 63;
      last[key] = batch[i];
      marks[from + i >> 6] |= isStep << from + i;
      firstOfKey[key + 1] += (int) isStep;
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
        if (hasValues) {
          values[step] = map.value(change);
        }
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
      for (int process = -1, value = 0, end = firstOfKey[key]; step != end; step++) {
        int isFirst = process - owners[step] >>> 31;
        process = owners[series] = owners[step];
        firstStep[series] = step;
        series += isFirst;
        if (!hasValues) {
          values[step] = value = value ^ 1 | isFirst;
        }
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
