package io.cutcheck.verify.witness;

import io.cutcheck.verify.run.Run;
import java.math.BigDecimal;

/** Compares events by their own timestamps, exactly as written. Any event may be {@link #NONE}. */
record EventTimes(Run run, BigDecimal skew) {
  static final int NONE = -1;

  int ifStamped(int event) {
    return run.hasTimestamp(event) ? event : NONE;
  }

  int earlier(int a, int b) {
    return a == NONE || b != NONE && isLess(b, a) ? b : a;
  }

  int later(int a, int b) {
    return a == NONE || b != NONE && isLess(a, b) ? b : a;
  }

  /** Whether the clocks alone put the first event before the second. */
  boolean precedes(int a, int b) {
    return a != NONE && b != NONE && run.timestamp(a).add(skew).compareTo(run.timestamp(b)) < 0;
  }

  private boolean isLess(int a, int b) {
    return run.hasIntegerTimestamps()
        ? run.timestampFloor(a) < run.timestampFloor(b)
        : run.timestamp(a).compareTo(run.timestamp(b)) < 0;
  }
}
