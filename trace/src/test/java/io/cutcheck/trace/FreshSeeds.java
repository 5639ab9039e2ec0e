package io.cutcheck.trace;

import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Runs a random test with other seeds each time. The test kit's is built on this module. */
final class FreshSeeds {
  private FreshSeeds() {}

  /** {@code -Dseed} names the first. */
  static void times(int count, ThrowingConsumer<Random> test) {
    long seed = Long.getLong("seed", ThreadLocalRandom.current().nextLong());
    for (int i = 0; i < count; i++) {
      try {
        test.accept(new Random(seed));
      } catch (Throwable e) {
        throw new AssertionError("repeat with -Dseed=" + seed, e);
      }
      // Neighbouring seeds would give Random nearly the same first number.
      seed = new SplittableRandom(seed).nextLong();
    }
  }
}
