package io.cutcheck.verify.column;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;

/**
 * Builds the {@link StepTable} of a map, by a counting sort of its changes, which come by process
 * and state. It keeps only those that change the column's value.
 */
final class MapTableBuilder {
  private static final int STEPS_PER_CHANGE = 4;

  private final MapChanges map;
  private final Column column;
  private final int processCount;

  /** By change: whether it is kept as the first step of a series, or as a later one. */
  private final byte[] roles;

  private static final byte FIRST = 1;
  private static final byte LATER = 2;

  // By key, where its next series and its next step go. While counting, they are one place later.
  private final int[] nextSeries;
  private final int[] nextStep;

  MapTableBuilder(Run run, Column column) {
    this.map = run.map(column.name()).orElseThrow();
    this.column = column;
    this.processCount = run.processes();
    this.roles = new byte[map.first(processCount)];
    this.nextSeries = new int[map.keyCount() + 1];
    this.nextStep = new int[nextSeries.length];
  }

  StepTable build(Meter meter) {
    meter.charge((long) STEPS_PER_CHANGE * roles.length);
    int keys = map.keyCount();
    int[] lastKept = new int[keys];
    Arrays.fill(lastKept, -1);
    for (int process = 0; process < processCount; process++) {
      count(map.first(process), map.first(process + 1), lastKept);
    }
    for (int key = 0; key < keys; key++) {
      nextSeries[key + 1] += nextSeries[key];
      nextStep[key + 1] += nextStep[key];
    }
    int[] firstSeries = nextSeries.clone();
    char[] processes = new char[nextSeries[keys]];
    int[] firstStep = new int[processes.length + 1];
    int[] states = new int[nextStep[keys]];
    long[] values = new long[states.length];
    firstStep[processes.length] = states.length;
    for (int process = 0; process < processCount; process++) {
      place(process, processes, firstStep, states, values);
    }
    return new StepTable(null, firstSeries, processes, firstStep, states, values);
  }

  private long valueOf(int change) {
    boolean isEntry = column.source() == Column.Source.ENTRY;
    return column.tested(isEntry ? map.value(change) : map.isRemoval(change) ? 0 : 1);
  }

  private void count(int start, int end, int[] lastKept) {
    for (int change = start; change < end; change++) {
      int key = map.key(change);
      boolean isFirst = lastKept[key] < start;
      if (valueOf(change) != (isFirst ? 0 : valueOf(lastKept[key]))) {
        roles[change] = isFirst ? FIRST : LATER;
        lastKept[key] = change;
        nextSeries[key + 1] += isFirst ? 1 : 0;
        nextStep[key + 1]++;
      }
    }
  }

  private void place(int process, char[] processes, int[] firstStep, int[] states, long[] values) {
    for (int change = map.first(process), end = map.first(process + 1); change < end; change++) {
      if (roles[change] != 0) {
        int key = map.key(change);
        int step = nextStep[key]++;
        if (roles[change] == FIRST) {
          processes[nextSeries[key]] = (char) process;
          firstStep[nextSeries[key]++] = step;
        }
        states[step] = map.state(change);
        values[step] = valueOf(change);
      }
    }
  }
}
