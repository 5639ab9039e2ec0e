package io.cutcheck.detect.pair;

/** Remembers the intervals that a sweep has met, and finds one that suits the next. */
interface IntervalMatcher {
  int NO_MATCH = -1;

  IntervalSets sides();

  /** Forgets all intervals. */
  void restart();

  /** An interval met so far that need not have ended, and that makes a case true with this one. */
  int meet(int interval, CausalPast past);
}
