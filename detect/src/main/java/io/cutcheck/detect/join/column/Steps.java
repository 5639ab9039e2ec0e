package io.cutcheck.detect.join.column;

import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.detect.range.ExtremeTree;
import io.cutcheck.detect.range.Range;

/**
 * A sequence of values, each with the position at which it starts, and its extremes over ranges.
 */
public final class Steps {
  private static final int LONGEST_SCAN = 8;

  private final int[] starts;
  private final long[] values;
  private final int size;

  /** Made when first needed. Threads may race to make it, which does no harm. */
  private ExtremeTree extremes;

  /** Likewise, the steps whose value is below that of the one before. */
  private RankedBitSet.Numbering falls;

  /** Takes the arrays over. They may be longer than the size. */
  Steps(int[] starts, long[] values, int size) {
    this.starts = starts;
    this.values = values;
    this.size = size;
  }

  public int size() {
    return size;
  }

  public int start(int step) {
    return starts[step];
  }

  public long value(int step) {
    return values[step];
  }

  /** How many steps are below the one before. */
  public int fallCount() {
    return falls().floor(size - 1) + 1;
  }

  /** Writes the least and the greatest value from the first step to the last into a row. */
  public void bound(int first, int last, long[] low, long[] high, int row) {
    long least = values[first];
    long greatest = least;
    if (last - first <= LONGEST_SCAN) {
      for (int step = first + 1; step <= last; step++) {
        least = Math.min(least, values[step]);
        greatest = Math.max(greatest, values[step]);
      }
    } else if (falls().floor(first) == falls().floor(last)) {
      greatest = values[last];
    } else {
      Range range = extremes().range(first, last);
      least = range.least();
      greatest = range.greatest();
    }
    low[row] = least;
    high[row] = greatest;
  }

  private ExtremeTree extremes() {
    ExtremeTree known = extremes;
    if (known == null) {
      known = new ExtremeTree(values, size);
      extremes = known;
    }
    return known;
  }

  private RankedBitSet.Numbering falls() {
    RankedBitSet.Numbering known = falls;
    if (known == null) {
      known = findFalls();
      falls = known;
    }
    return known;
  }

  private RankedBitSet.Numbering findFalls() {
    RankedBitSet found = new RankedBitSet(size);
    for (int step = 1; step < size; step++) {
      found.add(step, values[step] < values[step - 1] ? 1 : 0);
    }
    return found.numbering();
  }
}
