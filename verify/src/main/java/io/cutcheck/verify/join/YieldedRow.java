package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.Evaluator;
import io.cutcheck.verify.batch.RangeSlot;
import io.cutcheck.verify.batch.RowBatch;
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

  void become(RowBatch batch, int row, List<Evaluator> columns, BlockContext context) {
    for (int column = 0; column < values.length; column++) {
      values[column] = columns.get(column).low[row];
    }
    needed.clear();
    excluded.clear();
    for (RangeSlot range : batch.ranges) {
      int process = batch.members(range.slot())[row];
      int from = batch.from(range.slot())[row];
      int to = batch.to(range.slot())[row];
      if (from > context.box.lower()[process]) {
        needed.add(context.first[process] + from - 1);
      }
      if (range.kind() != RangeSlot.Kind.PAST && to < context.box.upper()[process]) {
        excluded.add(context.first[process] + to);
      }
    }
  }
}
