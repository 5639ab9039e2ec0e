package io.cutcheck.detect.join.interval;

import java.util.Arrays;

/**
 * A node of a compiled expression. Evaluating it gives each row of a batch an interval that holds
 * its value at every cut of that case, for all that the names are bound to. If all of those are
 * single, so is the interval. A condition is false throughout if its high end is 0, and true
 * throughout if its low end is 1.
 */
public abstract class Node {
  public final long[] low = new long[Batch.CAPACITY];

  /** The same array as {@link #low} if the node always has a single value. */
  public final long[] high;

  private int[] openRows;

  protected Node(boolean exact) {
    high = exact ? low : new long[Batch.CAPACITY];
  }

  public abstract void evaluate(Batch batch);

  /** The same, for a batch that has only lost rows since it was tested. */
  public void reevaluate(Batch batch) {
    evaluate(batch);
  }

  public final boolean isExact() {
    return low == high;
  }

  /** Just after an evaluation: proposes splits for those of the rows that had no single value. */
  public final void proposeSplits(Batch batch, int[] rows, int count, Splits splits) {
    if (isExact()) {
      return;
    }
    if (openRows == null) {
      openRows = new int[Batch.CAPACITY];
    }
    int open = 0;
    for (int i = 0; i < count; i++) {
      openRows[open] = rows[i];
      open += low[rows[i]] == high[rows[i]] ? 0 : 1;
    }
    if (open > 0) {
      propose(batch, openRows, open, splits);
    }
  }

  /** Proposes splits that could sharpen the intervals of these rows. */
  public void propose(Batch batch, int[] rows, int count, Splits splits) {}

  /** A node with the same interval in every row. */
  public static Node fixed(long least, long greatest) {
    Node node =
        new Node(least == greatest) {
          @Override
          public void evaluate(Batch batch) {
            // Nothing to compute.
          }
        };
    Arrays.fill(node.low, least);
    Arrays.fill(node.high, greatest);
    return node;
  }
}
