package io.cutcheck.detect.search.program;

import java.util.Arrays;

/**
 * The contribution of one process (a lane) to one input of the compiled formula, at each of its
 * positions. A pyramid of minima and maxima gives the range between any two positions in
 * logarithmic time.
 */
final class InputHistory {
  private static final int FAN_OUT = 16;

  private final int input;
  private final int[] moves;
  private final long[][] minima;
  private final long[][] maxima;
  private final long stride;

  /** {@code totals[i]} is what the first {@code i} of the moves add up to. */
  InputHistory(int input, int[] moves, long[] totals) {
    this.input = input;
    this.moves = moves;
    int levels = 1;
    for (int size = totals.length; size > FAN_OUT; size /= FAN_OUT) {
      levels++;
    }
    minima = new long[levels][];
    maxima = new long[levels][];
    minima[0] = totals;
    maxima[0] = totals;
    for (int level = 1; level < levels; level++) {
      summarise(level);
    }
    long common = 0;
    for (int index = 1; index < totals.length; index++) {
      common = Congruences.gcd(Congruences.between(totals[index], 0), common);
    }
    stride = common;
  }

  int input() {
    return input;
  }

  long stride() {
    return stride;
  }

  /** How many of the track's moves there are. */
  int size() {
    return moves.length;
  }

  /** How many of the track's moves are done at the position. */
  int indexAt(int position) {
    int found = Arrays.binarySearch(moves, position);
    return found >= 0 ? found : -found - 1;
  }

  long total(int index) {
    return minima[0][index];
  }

  /** The range of the totals from one index to another, both included. */
  NodeRange range(int from, int last) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    int to = last + 1;
    for (int level = 0; from < to; level++, from /= FAN_OUT, to /= FAN_OUT) {
      boolean top = level == minima.length - 1;
      while (from < to && (top || from % FAN_OUT != 0 || to % FAN_OUT != 0)) {
        int index = to % FAN_OUT != 0 ? --to : from++;
        low = Math.min(low, minima[level][index]);
        high = Math.max(high, maxima[level][index]);
      }
    }
    return new NodeRange(low, high);
  }

  private void summarise(int level) {
    int size = minima[level - 1].length / FAN_OUT;
    minima[level] = new long[size];
    maxima[level] = new long[size];
    Arrays.fill(minima[level], Long.MAX_VALUE);
    Arrays.fill(maxima[level], Long.MIN_VALUE);
    for (int index = 0; index < size * FAN_OUT; index++) {
      int block = index / FAN_OUT;
      minima[level][block] = Math.min(minima[level][block], minima[level - 1][index]);
      maxima[level][block] = Math.max(maxima[level][block], maxima[level - 1][index]);
    }
  }
}
