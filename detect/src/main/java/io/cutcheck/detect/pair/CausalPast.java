package io.cutcheck.detect.pair;

/** Which of the intervals that a sweep has met must have ended before the present one starts. */
interface CausalPast {
  /** Moves on to the interval. False if this way of knowing has become too costly to go on. */
  boolean moveTo(int interval);

  /** Whether this can tell about the intervals that end on the process. */
  boolean covers(int process);

  boolean hasEnded(int interval);

  /** Quick, and true only if {@link #hasEnded} is. */
  default boolean surelyEnded(int interval) {
    return hasEnded(interval);
  }
}
