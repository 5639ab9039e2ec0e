package io.cutcheck.verify.column;

import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Builds a {@link StepTable}, in order of key, process and state. It keeps only the steps that
 * change a value, and of a map only the series that have one.
 */
final class StepTableBuilder {
  /** Null for a map. */
  private final Run run;

  private final int[] firstSeries;
  private final CharArrayList processes = new CharArrayList();
  private final IntArrayList firstStep = new IntArrayList();
  private int[] states;
  private long[] values;
  private int steps;

  private int key;
  private int process;
  private boolean isOpen;
  private long value;

  private StepTableBuilder(Run run, int keys, int[] states, long[] values) {
    this.run = run;
    this.firstSeries = new int[keys + 1];
    this.states = states;
    this.values = values;
  }

  static StepTableBuilder ofVariable(Run run, int expectedSteps) {
    return new StepTableBuilder(run, 1, new int[expectedSteps + 1], new long[expectedSteps + 1]);
  }

  /**
   * It takes the arrays over, which may not be empty, and writes at most one entry for each step
   * given.
   */
  static StepTableBuilder ofMap(int keys, int[] states, long[] values) {
    return new StepTableBuilder(null, keys, states, values);
  }

  /** Goes on to a later series. */
  void start(int newKey, int newProcess) {
    key = newKey;
    process = newProcess;
    isOpen = false;
    value = 0;
    if (run != null) {
      add(0, 0);
    }
  }

  /** The series has this value from this state on. */
  void set(int state, long newValue) {
    if (newValue != value) {
      value = newValue;
      add(state, newValue);
    }
  }

  private void add(int state, long newValue) {
    if (!isOpen) {
      isOpen = true;
      firstSeries[key + 1]++;
      processes.add((char) process);
      firstStep.add(steps);
    } else if (states[steps - 1] == state) {
      steps--;
    }
    if (steps == states.length) {
      states = Arrays.copyOf(states, 2 * steps);
      values = Arrays.copyOf(values, 2 * steps);
    }
    states[steps] = state;
    values[steps++] = newValue;
  }

  StepTable build() {
    for (int next = 1; next < firstSeries.length; next++) {
      firstSeries[next] += firstSeries[next - 1];
    }
    firstStep.add(steps);
    int[] firstSteps = firstStep.toIntArray();
    boolean isRoomy = steps < states.length / 2;
    return new StepTable(
        run == null ? null : new StepIndex(run, firstSteps, states),
        firstSeries,
        processes.toCharArray(),
        firstSteps,
        isRoomy ? Arrays.copyOf(states, steps) : states,
        isRoomy ? Arrays.copyOf(values, steps) : values);
  }
}
