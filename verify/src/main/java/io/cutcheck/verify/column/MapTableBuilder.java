package io.cutcheck.verify.column;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.ChangesByKey;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * Builds the {@link StepTable} of a map from its changes in order of key. A first pass marks those
 * that change the column's value, and later ones copy them. None branches on a value.
 */
final class MapTableBuilder {
  private static final int STEPS_PER_CHANGE = 4;

  private final MapChanges map;
  private final ChangesByKey sorted;
  private final Column column;
  private final int[] origins;

  // A bit for each slot that is the first of its key, that is a step, and that starts a series.
  private final long[] keyStarts;
  private final long[] steps;
  private final long[] seriesStarts;

  MapTableBuilder(Run run, Column column) {
    this.map = run.map(column.name()).orElseThrow();
    this.sorted = map.byKey();
    this.column = column;
    this.origins = new int[run.processes()];
    Arrays.setAll(origins, process -> run.first(process) + process);
    this.keyStarts = new long[sorted.changes.length / Long.SIZE + 1];
    this.steps = new long[keyStarts.length];
    this.seriesStarts = new long[keyStarts.length];
  }

  StepTable build(Meter meter) {
    meter.charge((long) STEPS_PER_CHANGE * sorted.changes.length);
    for (int slot : sorted.firstSlot) {
      keyStarts[slot >> 6] |= 1L << slot;
    }
    mark();
    int[] firstOfKey = countBefore(sorted.firstSlot, steps);
    int[] firstSeries = countBefore(sorted.firstSlot, seriesStarts);
    int[] starts = list(seriesStarts, firstSeries[map.keyCount()]);
    char[] processes = new char[starts.length - 1];
    for (int series = 0; series < processes.length; series++) {
      processes[series] = sorted.processes[starts[series]];
    }
    int[] states = list(steps, firstOfKey[map.keyCount()]);
    long[] values = toSteps(states);
    return new StepTable(
        column,
        null,
        firstSeries,
        firstOfKey,
        processes,
        countBefore(starts, steps),
        origins,
        states,
        values);
  }

  private long valueOf(int change) {
    boolean isEntry = column.source() == Column.Source.ENTRY;
    return column.tested(isEntry ? map.value(change) : map.isRemoval(change) ? 0 : 1);
  }

  /** Each flag is 0 or 1, so that one less than it is a mask. */
  private void mark() {
    long last = 0;
    long hasStep = 0;
    for (int slot = 0, process = 0; slot < sorted.changes.length; slot++) {
      long isFirst = keyStarts[slot >> 6] >>> slot & 1 | -(process ^ sorted.processes[slot]) >>> 31;
      long value = valueOf(sorted.changes[slot]);
      long change = value ^ last & isFirst - 1;
      long isStep = (change | -change) >>> 63;
      hasStep &= isFirst - 1;
      steps[slot >> 6] |= isStep << slot;
      seriesStarts[slot >> 6] |= (isStep & ~hasStep) << slot;
      hasStep |= isStep;
      process = sorted.processes[slot];
      last = value;
    }
  }

  /** Turns the steps' slots into their states, and returns their values. */
  private long[] toSteps(int[] slots) {
    long[] values = new long[slots.length];
    for (int step = 0; step < slots.length - 1; step++) {
      int change = sorted.changes[slots[step]];
      values[step] = valueOf(change);
      slots[step] = origins[sorted.processes[slots[step]]] + map.state(change);
    }
    return values;
  }

  /** The marked slots, and then the number of all slots. */
  private int[] list(long[] marks, int count) {
    int[] slots = new int[count + 1];
    for (int word = 0, at = 0; word < marks.length; word++) {
      for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
        slots[at++] = word << 6 | Long.numberOfTrailingZeros(bits);
      }
    }
    slots[count] = sorted.changes.length;
    return slots;
  }

  /** For each of some slots, how many earlier ones are marked. */
  private static int[] countBefore(int[] slots, long[] marks) {
    int[] beforeWord = new int[marks.length];
    for (int word = 1; word < marks.length; word++) {
      beforeWord[word] = beforeWord[word - 1] + Long.bitCount(marks[word - 1]);
    }
    int[] counts = new int[slots.length];
    for (int i = 0; i < counts.length; i++) {
      int slot = slots[i];
      counts[i] = beforeWord[slot >> 6] + Long.bitCount(marks[slot >> 6] & (1L << slot) - 1);
    }
    return counts;
  }
}
