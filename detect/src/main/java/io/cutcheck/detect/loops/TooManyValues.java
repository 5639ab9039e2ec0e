package io.cutcheck.detect.loops;

/** Thrown when a statistic or a derived variable would keep more values than a question may. */
public final class TooManyValues extends RuntimeException {
  TooManyValues(int most) {
    super("it would keep more than " + most + " values", null, false, false);
  }
}
