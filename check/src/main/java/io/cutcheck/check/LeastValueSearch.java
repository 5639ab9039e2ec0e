package io.cutcheck.check;

import java.util.Optional;
import java.util.function.LongFunction;

/** Finds the least number from 0 up that passes a test which all larger ones pass too. */
public final class LeastValueSearch {
  /** The number, and what the test gave for it. */
  public record Passing<T>(long value, T evidence) {}

  private LeastValueSearch() {}

  /** Multiplies by 4 until the test passes, and then bisects. Nothing if even the most fails. */
  public static <T> Optional<Passing<T>> upTo(long most, LongFunction<Optional<T>> test) {
    long failing = -1;
    long value = 0;
    Optional<T> evidence = test.apply(value);
    while (evidence.isEmpty()) {
      if (value >= most) {
        return Optional.empty();
      }
      failing = value;
      value = value >= most / 4 && value > 0 ? most : Math.max(1, 4 * value);
      evidence = test.apply(value);
    }
    while (failing + 1 < value) {
      long middle = failing + (value - failing) / 2;
      Optional<T> found = test.apply(middle);
      if (found.isPresent()) {
        value = middle;
        evidence = found;
      } else {
        failing = middle;
      }
    }
    return Optional.of(new Passing<>(value, evidence.get()));
  }
}
