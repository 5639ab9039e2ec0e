package io.cutcheck.detect.formula;

import io.cutcheck.detect.range.Range;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * A value that depends on the state of one process, as a step function. Step 0 starts at state 0,
 * and neighbouring steps differ in value.
 */
public final class StepFunction implements Term {
  private final int process;
  private final int[] starts;
  private final long[] values;
  private final long least;
  private final long greatest;
  private final boolean neverFalls;

  /** Takes the arrays over. */
  public StepFunction(int process, int[] starts, long[] values) {
    this.process = process;
    this.starts = starts;
    this.values = values;
    long low = values[0];
    long high = values[0];
    boolean rising = true;
    for (long value : values) {
      rising &= value >= high;
      low = Math.min(low, value);
      high = Math.max(high, value);
    }
    this.neverFalls = rising;
    this.least = low;
    this.greatest = high;
  }

  /** Adds each step's height, times the factor, to the event that makes it. */
  void addChanges(long factor, long[] changes, int firstEvent) {
    for (int step = 1; step < starts.length; step++) {
      changes[firstEvent - 1 + starts[step]] += factor * (values[step] - values[step - 1]);
    }
  }

  public int process() {
    return process;
  }

  public int size() {
    return starts.length;
  }

  /** The first state of the step. */
  public int start(int step) {
    return starts[step];
  }

  public long value(int step) {
    return values[step];
  }

  public int stepAt(int state) {
    int found = Arrays.binarySearch(starts, state);
    return found >= 0 ? found : -found - 2;
  }

  /** As {@link #stepAt(int)}, by walking from a step that is near. */
  public int stepAt(int state, int near) {
    int step = near;
    while (state >= end(step)) {
      step++;
    }
    while (state < starts[step]) {
      step--;
    }
    return step;
  }

  public long valueAt(int state) {
    return values[stepAt(state)];
  }

  public Range range() {
    return new Range(least, greatest);
  }

  /** From the first step to the last, both included. */
  public Range rangeOfSteps(int first, int last) {
    long low = Math.min(values[first], values[last]);
    long high = values[last];
    for (int step = first; step < last && !neverFalls; step++) {
      low = Math.min(low, values[step]);
      high = Math.max(high, values[step]);
    }
    return new Range(low, high);
  }

  /** Whether no step goes down. */
  public boolean neverFalls() {
    return neverFalls;
  }

  public boolean neverRises() {
    int step = 1;
    while (step < values.length && values[step] < values[step - 1]) {
      step++;
    }
    return step == values.length;
  }

  /** For one that {@link #neverFalls}: its comparison with a number, by binary search. */
  StepFunction comparedWith(long right, LongBinaryOperator comparison, Builder result) {
    int found = Arrays.binarySearch(values, right);
    int reached = found < 0 ? -found - 1 : found;
    result.start(process, 3);
    result.set(0, comparison.applyAsLong(values[0], right));
    for (int step = Math.max(1, reached); step < Math.min(size(), reached + 2); step++) {
      result.set(starts[step], comparison.applyAsLong(values[step], right));
    }
    return result.build();
  }

  StepFunction with(long right, LongBinaryOperator operator, Builder result) {
    result.start(process, size());
    for (int step = 0; step < values.length; step++) {
      result.set(starts[step], operator.applyAsLong(values[step], right));
    }
    return result.build();
  }

  StepFunction with(StepFunction right, LongBinaryOperator operator, Builder result) {
    result.start(process, size() + right.size());
    for (int mine = 0, theirs = 0, state = 0; state != Integer.MAX_VALUE; ) {
      result.set(state, operator.applyAsLong(values[mine], right.values[theirs]));
      int myEnd = end(mine);
      int theirEnd = right.end(theirs);
      state = Math.min(myEnd, theirEnd);
      mine += myEnd == state ? 1 : 0;
      theirs += theirEnd == state ? 1 : 0;
    }
    return result.build();
  }

  /** The first state after the step, or {@link Integer#MAX_VALUE} for the last step. */
  public int end(int step) {
    return step + 1 < starts.length ? starts[step + 1] : Integer.MAX_VALUE;
  }

  /**
   * Collects values in ascending order of state. Before the first of them the value is 0. One
   * builder can make many, each in the same room.
   */
  public static final class Builder {
    private int process;
    private int[] starts = {};
    private long[] values = {};
    private int last;
    private long current;

    /** Forgets all, and makes room for so many states. */
    public Builder start(int ofProcess, int mostStates) {
      if (starts.length <= mostStates) {
        starts = new int[mostStates + 1];
        values = new long[mostStates + 1];
      }
      process = ofProcess;
      last = 0;
      values[0] = current = 0;
      return this;
    }

    /** Call this at most once for a state. */
    public void set(int state, long value) {
      if (state == 0) {
        values[0] = value;
      } else {
        starts[last + 1] = state;
        values[last + 1] = value;
        last += Long.signum(value ^ current) & 1; // no branch to mispredict
      }
      current = value;
    }

    public StepFunction build() {
      // Most of a map's entries have one or two changes, for which a call to copy is dear.
      return switch (last) {
        case 1 ->
            new StepFunction(process, new int[] {0, starts[1]}, new long[] {values[0], values[1]});
        case 2 ->
            new StepFunction(
                process,
                new int[] {0, starts[1], starts[2]},
                new long[] {values[0], values[1], values[2]});
        default ->
            new StepFunction(
                process, Arrays.copyOf(starts, last + 1), Arrays.copyOf(values, last + 1));
      };
    }
  }
}
