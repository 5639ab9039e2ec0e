package io.cutcheck.detect.formula;

import java.util.Arrays;

/**
 * A value that depends on the state of one process, as a step function. Step 0 starts at state 0,
 * and neighbouring steps differ in value.
 */
public final class Steps implements Term {
  private final int process;
  private final int[] starts;
  private final long[] values;

  /** Takes the arrays over. */
  public Steps(int process, int[] starts, long[] values) {
    this.process = process;
    this.starts = starts;
    this.values = values;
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

  public long valueAt(int state) {
    return values[stepAt(state)];
  }
}
