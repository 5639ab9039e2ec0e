package io.cutcheck.detect.join.column;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.query.meter.Meter;
import java.util.Arrays;

/** Computes a {@link Scalar.Running} aggregate for all states, in one pass over its members. */
final class RunningColumn {
  private static final int STEPS_PER_MEMBER = 2;

  private RunningColumn() {}

  /** {@code holds} is the column of the aggregate's conditions. */
  static StepColumn of(
      Scalar.Reduce reduce, StepColumn holds, StateFunction body, int[] origins, Meter meter) {
    BoundName name = reduce.names().getFirst();
    StepColumn.Builder builder = new StepColumn.Builder(origins, 0);
    for (int process = 0; process < origins.length - 1; process++) {
      boolean inDomain = Arrays.binarySearch(name.processes(), process) >= 0;
      int firstStep = holds.stepAt(process, 0);
      boolean hasMember = inDomain && name.firstState() == 0 && holds.steps().value(firstStep) != 0;
      long total = hasMember ? body.valueAt(process, 0) : 0;
      builder.set(origins[process], total);
      for (int step = firstStep, end = holds.endStep(process); inDomain && step < end; step++) {
        int first = Math.max(1, holds.firstState(process, step));
        int last = holds.steps().value(step) == 0 ? first - 1 : holds.lastState(process, step);
        meter.charge(1 + (long) STEPS_PER_MEMBER * (last - first + 1));
        for (int state = first; state <= last; state++) {
          long value = body.valueAt(process, state);
          total = hasMember ? combined(reduce.reduction(), total, value) : value;
          hasMember = true;
          builder.set(origins[process] + state, total);
        }
      }
    }
    return builder.build();
  }

  private static long combined(Scalar.Reduction reduction, long total, long value) {
    return switch (reduction) {
      case SUM -> total + value;
      case MIN -> Math.min(total, value);
      case MAX, EXISTS -> Math.max(total, value);
    };
  }
}
