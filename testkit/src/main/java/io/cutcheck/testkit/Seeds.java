package io.cutcheck.testkit;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs a random test for many seeds. */
public final class Seeds {
  private Seeds() {}

  /** Tries so many seeds, and other ones each time. {@code -Dseed} names the first. */
  public static void fresh(int count, LongConsumer test) {
    long first = Long.getLong("seed", ThreadLocalRandom.current().nextLong());
    for (int i = 0; i < count; i++) {
      try {
        test.accept(first + i);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("repeat with -Dseed=" + (first + i), e);
      }
    }
  }

  /**
   * Throws the first failure. A parallel stream on a test's own thread would share JUnit's
   * fork-join pool, where tests and streams can end up waiting for each other for ever. Started
   * from a plain thread, it uses the common pool.
   */
  public static void inParallel(LongStream seeds, LongConsumer test) {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    Thread thread =
        Thread.ofPlatform()
            .uncaughtExceptionHandler((_, thrown) -> failure.set(thrown))
            .start(() -> seeds.parallel().forEach(test));
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AssertionError("interrupted", e);
    }
    if (failure.get() != null) {
      throw new AssertionError(failure.get().getMessage(), failure.get());
    }
  }
}
