package io.cutcheck.detect.pair;

/** Remembers the intervals that a sweep has met, and finds one that suits the next. */
interface Matcher {
  int NO_MATCH = -1;

  /** The matcher has used up its work, and proves nothing. */
  int GAVE_UP = -2;

  Sides sides();

  /** Forgets all intervals. From now on only sides whose process has a column can be matches. */
  void restart(int[] columnOfProcess);

  /**
   * An interval met earlier that has not ended by this clock and makes a case true with this one.
   */
  int meet(int interval, int[] clock);
}
