package io.cutcheck.detect.join.column;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tries a condition on all combinations of the values that its reads ever have. Intervals can't see
 * that no two queues multiply to 397, and would split every pair down to single states.
 */
public final class ValueCombinations {
  private static final int MOST_COMBINATIONS = 1 << 14;
  private static final int STEPS_PER_COMBINATION = 40;

  private ValueCombinations() {}

  /** Whether this is an equality that no index can use, and that no values meet. */
  public static boolean refute(Scalar condition, ColumnStore columns, Meter meter) {
    return Scalars.isEquality(condition)
        && condition.operands().stream().anyMatch(side -> Scalars.freeNames(side).size() > 1)
        && Arrays.equals(of(condition, columns, meter), new long[] {0});
  }

  /** The values that the scalar may have, each once; null if they are not few, or not known. */
  private static long[] of(Scalar scalar, ColumnStore columns, Meter meter) {
    if (scalar instanceof Scalar.Literal || ColumnStore.onlyState(scalar).isPresent()) {
      Steps steps = columns.columnOf(scalar).steps();
      return distinct(IntStream.range(0, steps.size()).mapToLong(steps::value));
    }
    if (!(scalar instanceof Scalar.Apply(var operator, List<Scalar> operands))
        || operands.size() != 2
        || !(of(operands.getFirst(), columns, meter) instanceof long[] left)
        || !(of(operands.getLast(), columns, meter) instanceof long[] right)
        || (long) left.length * right.length > MOST_COMBINATIONS) {
      return null;
    }
    meter.charge((long) STEPS_PER_COMBINATION * left.length * right.length);
    return distinct(
        LongStream.of(left)
            .flatMap(one -> LongStream.of(right).map(it -> operator.apply(new long[] {one, it}))));
  }

  private static long[] distinct(LongStream values) {
    LongOpenHashSet found = new LongOpenHashSet();
    return values.allMatch(it -> !found.add(it) || found.size() <= MOST_COMBINATIONS)
        ? found.toLongArray()
        : null;
  }
}
