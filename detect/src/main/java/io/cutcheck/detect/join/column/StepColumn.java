package io.cutcheck.detect.join.column;

import io.cutcheck.detect.formula.StepFunction;

/** One value through the states of one process, with its extremes over any range of them. */
public final class StepColumn {
  private static final int LONGEST_SCAN = 8;

  private final StepFunction steps;
  private final boolean monotone;
  private ExtremeTree extremes;

  StepColumn(StepFunction steps) {
    this.steps = steps;
    this.monotone = steps.neverFalls() || steps.neverRises();
  }

  public StepFunction steps() {
    return steps;
  }

  /** The step that holds the state. It is found fastest if it is the guess or just after it. */
  public int stepAt(int state, int guess) {
    if (guess < steps.size() && steps.start(guess) <= state) {
      if (state < steps.end(guess)) {
        return guess;
      }
      if (state < steps.end(guess + 1)) {
        return guess + 1;
      }
    }
    return steps.stepAt(state);
  }

  /** Sets the interval to the extremes of the steps from the first to the last. */
  public void bound(int first, int last, ValueInterval interval) {
    interval.set(steps.value(first));
    if (monotone) {
      interval.include(steps.value(last), steps.value(last));
    } else if (last - first <= LONGEST_SCAN) {
      for (int step = first + 1; step <= last; step++) {
        interval.include(steps.value(step), steps.value(step));
      }
    } else {
      if (extremes == null) {
        extremes = new ExtremeTree(steps.size(), steps::value);
      }
      extremes.include(first, last, interval);
    }
  }
}
