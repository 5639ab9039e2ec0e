package io.cutcheck.verify.column;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Builds a {@link StepTable}, in order of key, process and state. It keeps only the steps that
 * change a value, and of a map only the series that have one.
 */
final class StepTableBuilder {
  private final boolean isVariable;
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

  StepTableBuilder(boolean isVariable, int keys, int expectedSteps) {
    this.isVariable = isVariable;
    this.firstSeries = new int[keys + 1];
    this.states = new int[expectedSteps + 1];
    this.values = new long[states.length];
  }

  /** Goes on to a later series. */
  void start(int newKey, int newProcess) {
    key = newKey;
    process = newProcess;
    isOpen = false;
    value = 0;
    if (isVariable) {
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
    boolean isRoomy = steps < states.length / 2;
    return new StepTable(
        isVariable,
        firstSeries,
        processes.toCharArray(),
        firstStep.toIntArray(),
        isRoomy ? Arrays.copyOf(states, steps) : states,
        isRoomy ? Arrays.copyOf(values, steps) : values);
  }
}
