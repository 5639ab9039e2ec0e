package io.cutcheck.trace.primitives;

import java.util.List;
import java.util.function.ToIntFunction;

/** Running totals, which turn sizes into offsets. */
public final class PrefixSums {
  private PrefixSums() {}

  /** Replaces each number with the sum up to and including it. */
  public static int[] of(int[] numbers) {
    accumulate(numbers, 0, numbers.length, 0);
    return numbers;
  }

  /** For each item the sum of the sizes before it, and then the sum of all. */
  public static <T> int[] of(List<T> items, ToIntFunction<T> size) {
    int[] sums = new int[items.size() + 1];
    for (int i = 0; i < items.size(); i++) {
      sums[i + 1] = sums[i] + size.applyAsInt(items.get(i));
    }
    return sums;
  }

  /** As {@link #of(int[])} for a range, with a sum to start from. */
  public static void accumulate(int[] numbers, int from, int to, int before) {
    int sum = before;
    for (int i = from; i < to; i++) {
      sum += numbers[i];
      numbers[i] = sum;
    }
  }
}
