package io.cutcheck.detect.search.program;

import io.cutcheck.detect.range.ExtremeTree;
import io.cutcheck.detect.range.Range;
import java.util.Arrays;

/**
 * The contribution of one process (a lane) to one input of the compiled formula, at each of its
 * positions.
 */
final class InputHistory {
  private final int input;
  private final int[] moves;
  private final long[] totals;
  private final ExtremeTree extremes;

  /** {@code totals[i]} is what the first {@code i} of the moves add up to. */
  InputHistory(int input, int[] moves, long[] totals) {
    this.input = input;
    this.moves = moves;
    this.totals = totals;
    this.extremes = new ExtremeTree(totals, totals.length);
  }

  int input() {
    return input;
  }

  /** How many of the track's moves are done at the position. */
  int indexAt(int position) {
    int found = Arrays.binarySearch(moves, position);
    return found >= 0 ? found : -found - 1;
  }

  long total(int index) {
    return totals[index];
  }

  /** The range of the totals from one index to another, both included. */
  Range range(int from, int last) {
    return extremes.range(from, last);
  }
}
