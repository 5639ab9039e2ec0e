package io.cutcheck.detect.search.walk;

import java.util.concurrent.CancellationException;

/** An interrupt ends a search with an exception, never with a decision. */
public final class Interrupts {
  private Interrupts() {}

  public static void check() {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("the search was interrupted");
    }
  }
}
