package io.cutcheck.detect.window;

/** The greatest value that a function has been seen to have, and where. */
record BestCut(int[] cut, long value) {
  BestCut or(BestCut other) {
    return other.value > value ? other : this;
  }
}
