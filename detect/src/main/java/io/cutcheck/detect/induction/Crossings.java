package io.cutcheck.detect.induction;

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

  private final Map<StepFunction, int[]> stretchEnds = new IdentityHashMap<>();
  private final StepFunction.Builder builder = new StepFunction.Builder();
  private final Meter meter;

  Crossings(Meter meter) {
    this.meter = meter;
  }

  /** A function with few steps that is below, at or above the number wherever this one is. */
  StepFunction of(StepFunction steps, long number) {
    return steps.size() <= FEW_STEPS ? steps : of(steps, number, (value, _) -> value);
  }

  /** The same, with what an operator makes of each value and the number. */
  StepFunction of(StepFunction steps, long number, LongBinaryOperator operator) {
    int[] ends = stretchEnds.computeIfAbsent(steps, Crossings::turningPoints);
    meter.charge((long) WORK_PER_STRETCH * ends.length);
    builder
        .start(steps.process(), 2 * ends.length + 1)
        .set(0, operator.applyAsLong(steps.value(0), number));
    int step = 0;
    for (int end : ends) {
      int side = Long.compare(steps.value(step), number);
      while (side != Long.compare(steps.value(end), number)) {
        for (int beyond = end; step + 1 < beyond; ) {
          int middle = (step + beyond) >>> 1;
          boolean same = Long.compare(steps.value(middle), number) == side;
          step = same ? middle : step;
          beyond = same ? beyond : middle;
        }
        side = Long.compare(steps.value(++step), number);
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
