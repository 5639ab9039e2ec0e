package io.cutcheck.detect.closure;

import io.cutcheck.detect.formula.StepFunction;

/**
 * An array to which each part of a sum adds something. The cases of one question mostly have sums
 * that differ in a few parts, so the next sum's totals are made from the last one's.
 */
final class PartTotals {
  /** Adds a part's share, or with the sign -1 takes it away. */
  interface Adder {
    void add(StepFunction part, int process, int sign, long[] totals);
  }

  private WeightedSum last;
  private long[] totals;

  /** Only read the result, and only until the next call. */
  long[] of(WeightedSum sum, int length, Adder adder) {
    if (last == null || stepsFromLast(sum) >= sum.changes()) {
      last = null;
      totals = new long[length];
    }
    for (int process = 0; process < sum.processes(); process++) {
      if (last == null) {
        adder.add(sum.part(process), process, 1, totals);
      } else if (last.part(process) != sum.part(process)) {
        adder.add(last.part(process), process, -1, totals);
        adder.add(sum.part(process), process, 1, totals);
      }
    }
    last = sum;
    return totals;
  }

  private long stepsFromLast(WeightedSum sum) {
    long steps = 0;
    for (int process = 0; process < sum.processes(); process++) {
      StepFunction part = sum.part(process);
      steps += part == last.part(process) ? 0 : part.size() + last.part(process).size();
    }
    return steps;
  }
}
