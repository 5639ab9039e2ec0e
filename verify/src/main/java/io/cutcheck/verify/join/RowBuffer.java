package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.BlockContext;
import io.cutcheck.verify.batch.RowBatch;
import java.util.Arrays;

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
  private final int[] members;

  /** Null without ranges. */
  private final int[] starts;

  private final int[] ends;
  private RowBatch input;
  private int count;

  /** It sets the slot's first column, or with {@code withRange} all three. */
  RowBuffer(BlockContext context, int slot, boolean withRange, Sink next) {
    this.context = context;
    this.slot = slot;
    this.next = next;
    this.output = context.newBatch();
    this.rows = new int[output.capacity];
    this.members = new int[rows.length];
    this.starts = withRange ? new int[rows.length] : null;
    this.ends = withRange ? new int[rows.length] : null;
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
    members[count] = member;
    if (++count == rows.length) {
      flush();
    }
  }

  /**
   * Adds a row for each member in a range of the list; or without one, for each number of the
   * range.
   */
  void addAll(int row, int[] listed, int start, int end) {
    for (int at = start; at < end; ) {
      int more = Math.min(end - at, rows.length - count);
      Arrays.fill(rows, count, count + more, row);
      if (listed != null) {
        System.arraycopy(listed, at, members, count, more);
      }
      for (int i = 0, first = count; listed == null && i < more; i++) {
        members[first + i] = at + i;
      }
      at += more;
      count += more;
      if (count == rows.length) {
        flush();
      }
    }
  }

  /** An empty range adds nothing. */
  void add(int row, int process, int from, int to) {
    if (from <= to) {
      starts[count] = from;
      ends[count] = to;
      add(row, process);
    }
  }

  private void flush() {
    if (count > 0) {
      context.charge(2L * count);
      output.gather(input, rows, count, slot);
      System.arraycopy(members, 0, output.members(slot), 0, count);
      if (starts != null) {
        System.arraycopy(starts, 0, output.from(slot), 0, count);
        System.arraycopy(ends, 0, output.to(slot), 0, count);
      }

      count = 0;
      next.push(output);
    }
  }
}
