package io.cutcheck.detect.join.column;

import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.trace.Variable;
import java.util.Arrays;

/**
 * One value through all states of all processes. The states are laid end to end, so that each has a
 * <em>position</em>, and a bit marks those at which the value changes or a process begins. Counting
 * bits then finds a state's step in constant time.
 */
public final class StepColumn {
  private final int[] origins;
  private final Steps steps;
  private final RankedBitSet.Numbering changes;

  private final boolean[] falls;

  private StepColumn(int[] origins, Steps steps, RankedBitSet.Numbering changes, boolean[] falls) {
    this.falls = falls;
    this.origins = origins;
    this.steps = steps;
    this.changes = changes;
  }

  static StepColumn of(Variable variable, int[] origins) {
    int processes = origins.length - 1;
    Builder builder = new Builder(origins, variable.first(processes));
    for (int process = 0; process < processes; process++) {
      int first = variable.first(process);
      int end = variable.first(process + 1);
      if (first == end || variable.state(first) > 0) {
        builder.set(origins[process], 0);
      }
      for (int assignment = first; assignment < end; assignment++) {
        builder.set(origins[process] + variable.state(assignment), variable.value(assignment));
      }
    }
    return builder.build();
  }

  public Steps steps() {
    return steps;
  }

  public boolean isConstantInEachProcess() {
    return steps.size() == origins.length - 1;
  }

  /** Whether the value ever falls from one state of the process to the next. */
  public boolean falls(int process) {
    return falls[process];
  }

  /** The position of the process's state 0. */
  public int origin(int process) {
    return origins[process];
  }

  public int stepAt(int process, int state) {
    return changes.floor(origins[process] + state);
  }

  /** The first step of the next process. */
  public int endStep(int process) {
    return changes.floor(origins[process + 1] - 1) + 1;
  }

  /** The first state of a step of this process. */
  public int firstState(int process, int step) {
    return steps.start(step) - origins[process];
  }

  public int lastState(int process, int step) {
    return steps.start(step + 1) - origins[process] - 1;
  }

  /** Takes each process's values in order, starting with that of its state 0. */
  static final class Builder {
    private final int[] origins;
    private final RankedBitSet changes;
    private final boolean[] falls;
    private int[] starts;
    private long[] values;
    private int size;
    private int nextProcess;

    Builder(int[] origins, int expectedSteps) {
      this.origins = origins;
      this.changes = new RankedBitSet(origins[origins.length - 1]);
      this.falls = new boolean[origins.length];
      this.starts = new int[expectedSteps + origins.length];
      this.values = new long[starts.length];
    }

    void set(int position, long value) {
      if (position == origins[nextProcess]) {
        nextProcess++;
      } else if (value == values[size - 1]) {
        return;
      } else {
        falls[nextProcess - 1] |= value < values[size - 1];
      }
      if (size + 1 == starts.length) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
        values = Arrays.copyOf(values, starts.length);
      }
      changes.add(position);
      starts[size] = position;
      values[size++] = value;
    }

    StepColumn build() {
      starts[size] = origins[origins.length - 1];
      return new StepColumn(origins, new Steps(starts, values, size), changes.numbering(), falls);
    }
  }
}
