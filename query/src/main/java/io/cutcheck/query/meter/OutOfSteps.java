package io.cutcheck.query.meter;

/** Thrown by a {@link Meter} whose limit has been passed. */
public final class OutOfSteps extends RuntimeException {
  OutOfSteps() {
    super("out of steps", null, false, false);
  }
}
