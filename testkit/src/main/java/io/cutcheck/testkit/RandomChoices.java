package io.cutcheck.testkit;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Seeded random choices among numbers, list items and makers of text. */
final class RandomChoices {
  private final SplittableRandom source;

  RandomChoices(long seed) {
    source = new SplittableRandom(seed);
  }

  boolean chance(double probability) {
    return source.nextDouble() < probability;
  }

  /** Both ends included. */
  int between(int least, int most) {
    return source.nextInt(least, most + 1);
  }

  <T> T from(List<T> choices) {
    return choices.get(source.nextInt(choices.size()));
  }

  String of(String... choices) {
    return from(List.of(choices));
  }

  /** Runs one of the makers. */
  @SafeVarargs
  final String make(Supplier<String>... makers) {
    return makers[source.nextInt(makers.length)].get();
  }
}
