package io.cutcheck.detect.join.column;

import io.cutcheck.detect.formula.StepFunction;

/** One value through the states of one process, with its extremes over any range of them. */
public final class StepColumn {
  private static final int LONGEST_SCAN = 8;

  private final StepFunction steps;
  private final boolean monotone;
  private ExtremeTree extremes;

  /** A join moves through time, so the next range is mostly near the last. */
  private int lastFirst;

  private int lastLast;

  StepColumn(StepFunction steps) {
    this.steps = steps;
    this.monotone = steps.neverFalls() || steps.neverRises();
  }

  public StepFunction steps() {
    return steps;
  }

  /** The step that holds the first state of a range. */
  public int firstStepAt(int state) {
    lastFirst = stepNear(state, lastFirst);
    return lastFirst;
  }

  /** The step that holds the last state of a range. */
  public int lastStepAt(int state) {
    lastLast = stepNear(state, lastLast);
    return lastLast;
  }

  private int stepNear(int state, int guess) {
    int step = guess;
    for (int tries = 0; tries < LONGEST_SCAN; tries++) {
      if (state < steps.start(step)) {
        step--;
      } else if (state >= steps.end(step)) {
        step++;
      } else {
        return step;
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
