package io.cutcheck.detect.search.boxes;

import io.cutcheck.detect.search.space.SearchBox;
import java.math.BigInteger;

/** Decides a box of cuts, or says on which event to split it. One examiner serves one unit. */
public interface BoxExaminer {
  /** Every cut of the box is dealt with. */
  int COVERED = -1;

  /** The box has a {@link #witness}. */
  int FOUND = -2;

  /** Returns {@link #COVERED}, {@link #FOUND} or an open move, within a bounded number of steps. */
  int examine(SearchBox box);

  long steps();

  /** How many cuts were visited or counted. */
  BigInteger cuts();

  /** How many boxes were ruled out unvisited. */
  default long dropped() {
    return 0;
  }

  default int[] witness() {
    throw new IllegalStateException("nothing was found");
  }
}
