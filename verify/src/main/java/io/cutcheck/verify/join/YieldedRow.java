package io.cutcheck.verify.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * A row that a generator yields, at all the cuts that have some events and lack others. There may
 * be no such cut. One object stands for each row in turn.
 */
public final class YieldedRow {
  public final long[] values;
  public final boolean[] areText;
  public final IntArrayList needed = new IntArrayList();
  public final IntArrayList excluded = new IntArrayList();

  YieldedRow(List<Boolean> types) {
    values = new long[types.size()];
    areText = new boolean[values.length];
    for (int column = 0; column < values.length; column++) {
      areText[column] = types.get(column);
    }
  }
}
