package io.cutcheck.detect.history;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * One key's operations, and which of them each <em>requires</em> to have taken effect before it.
 * Only answered ones are required. They come first, in about the order of their answers. An
 * operation requires all those before its {@code from}, none from its {@code to} on, and between
 * them those that the test names. In one schedule the two are equal.
 *
 * @param rows by operation, its row in {@code all}
 * @param forAllSchedules whether it requires all that some schedule answers before its call. Two
 *     operations that only look may then require each other
 */
public record KeyHistory(
    Operations all,
    int[] rows,
    int answered,
    int[] from,
    int[] to,
    Requirement between,
    boolean forAllSchedules) {
  /** Whether an operation requires an answered one. */
  @FunctionalInterface
  public interface Requirement {
    boolean requires(int operation, int answered);
  }

  /** The history of just these operations, which ascend. */
  KeyHistory only(int[] kept) {
    IntUnaryOperator countBelow =
        bound -> {
          int found = Arrays.binarySearch(kept, bound);
          return found < 0 ? ~found : found;
        };
    return new KeyHistory(
        all,
        IntStream.of(kept).map(it -> rows[it]).toArray(),
        countBelow.applyAsInt(answered),
        IntStream.of(kept).map(it -> from[it]).map(countBelow).toArray(),
        IntStream.of(kept).map(it -> to[it]).map(countBelow).toArray(),
        (operation, other) -> requires(kept[operation], kept[other]),
        forAllSchedules);
  }

  boolean requires(int operation, int other) {
    return other < from[operation] || other < to[operation] && between.requires(operation, other);
  }
}
