package io.cutcheck.detect.formula;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Tests one step function for equality with many values, each at the cost of its own steps. */
final class StepsByValue {
  private static final int NONE = -1;

  private final StepFunction function;
  private final Long2IntOpenHashMap firstStep = new Long2IntOpenHashMap();

  /** By step, the next one with the same value. */
  private final int[] nextStep;

  StepsByValue(StepFunction function) {
    this.function = function;
    this.nextStep = new int[function.size()];
    firstStep.defaultReturnValue(NONE);
    for (int step = function.size() - 1; step >= 0; step--) {
      nextStep[step] = firstStep.put(function.value(step), step);
    }
  }

  /** 1 where the function has this value, and 0 elsewhere. */
  StepFunction equalTo(long value, StepFunction.Builder result) {
    result.start(function.process(), function.size());
    for (int step = firstStep.get(value); step != NONE; step = nextStep[step]) {
      result.set(function.start(step), 1);
      if (step + 1 < function.size()) {
        result.set(function.end(step), 0);
      }
    }
    return result.build();
  }
}
