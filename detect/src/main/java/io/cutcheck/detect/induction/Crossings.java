package io.cutcheck.detect.induction;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.query.meter.Meter;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * Finds where a step function reaches or passes a number, by binary search in each stretch in which
 * it only rises or only falls. A watermark has few of those, even if it is sometimes reset.
 */
final class Crossings {
  private static final int FEW_STEPS = 4;
  private static final int WORK_PER_STRETCH = 10;

  /** A function's stretches, and its last result, which neighbouring numbers mostly share. */
  private static final class Known {
    final int[] ends;
    Operation test;
    StepFunction result;

    /** The result is that of all numbers strictly between these. */
    long below;

    long above;

    Known(StepFunction steps) {
      ends = turningPoints(steps);
    }

    int sideOf(long value, long number) {
      below = value <= number ? Math.max(below, value) : below;
      above = value >= number ? Math.min(above, value) : above;
      return Long.compare(value, number);
    }
  }

  private final Map<StepFunction, Known> known = new IdentityHashMap<>();
  private final StepFunction.Builder builder = new StepFunction.Builder();
  private final Meter meter;

  Crossings(Meter meter) {
    this.meter = meter;
  }

  /** A function with few steps that is below, at or above the number wherever this one is. */
  StepFunction of(StepFunction steps, long number) {
    return steps.size() <= FEW_STEPS
        ? steps
        : find(steps, number, (value, _) -> value, known.computeIfAbsent(steps, Known::new));
  }

  /** The function that is 1 wherever this one's comparison with the number is true. */
  StepFunction of(StepFunction steps, long number, Operation test) {
    Known last = known.computeIfAbsent(steps, Known::new);
    if (last.test != test || number <= last.below || number >= last.above) {
      last.result = find(steps, number, test, last);
      last.test = test;
    }
    return last.result;
  }

  private StepFunction find(
      StepFunction steps, long number, LongBinaryOperator operator, Known last) {
    int[] ends = last.ends;
    last.test = null;
    last.below = Long.MIN_VALUE;
    last.above = Long.MAX_VALUE;
    meter.charge((long) WORK_PER_STRETCH * ends.length);
    builder
        .start(steps.process(), 2 * ends.length + 1)
        .set(0, operator.applyAsLong(steps.value(0), number));
    int step = 0;
    for (int end : ends) {
      int side = last.sideOf(steps.value(step), number);
      while (side != last.sideOf(steps.value(end), number)) {
        for (int beyond = end; step + 1 < beyond; ) {
          int middle = (step + beyond) >>> 1;
          boolean same = last.sideOf(steps.value(middle), number) == side;
          step = same ? middle : step;
          beyond = same ? beyond : middle;
        }
        side = last.sideOf(steps.value(++step), number);
        builder.set(steps.start(step), operator.applyAsLong(steps.value(step), number));
      }
      step = end;
    }
    return builder.build();
  }

  private static int[] turningPoints(StepFunction steps) {
    return IntStream.range(1, steps.size())
        .filter(
            step ->
                step + 1 == steps.size()
                    || steps.value(step) > steps.value(step - 1)
                        != steps.value(step + 1) > steps.value(step))
        .toArray();
  }
}
