package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.RowBatch;

/**
 * Collects copies of an input batch's rows, each with new values in one slot, and passes them on a
 * batch at a time.
 */
final class RowBuffer {
  private final BlockContext context;
  private final int slot;
  private final Sink next;
  private final RowBatch output;
  private final int[] rows;
  private final int[][] values;
  private RowBatch input;
  private int count;

  /** It sets the slot's first column, or with {@code withRange} all three. */
  RowBuffer(BlockContext context, int slot, boolean withRange, Sink next) {
    this.context = context;
    this.slot = slot;
    this.next = next;
    this.output = context.newBatch();
    this.rows = new int[output.capacity];
    this.values = new int[withRange ? 3 : 1][output.capacity];
  }

  /** The operator that adds rows for each row of its input. */
  Sink filledBy(Sink adding) {
    return batch -> {
      input = batch;
      adding.push(batch);
      flush();
    };
  }

  void add(int row, int member) {
    rows[count] = row;
    values[0][count] = member;
    if (++count == rows.length) {
      flush();
    }
  }

  /** An empty range adds nothing. */
  void add(int row, int process, int from, int to) {
    if (from <= to) {
      values[1][count] = from;
      values[2][count] = to;
      add(row, process);
    }
  }

  private void flush() {
    if (count > 0) {
      context.charge(2L * count);
      output.gather(input, rows, count);
      for (int offset = 0; offset < values.length; offset++) {
        System.arraycopy(values[offset], 0, output.column(slot, offset), 0, count);
      }
      count = 0;
      next.push(output);
    }
  }
}
