package io.cutcheck.verify.batch;

import java.util.Arrays;

/**
 * Some cases of a join, as rows in columns of integers. A <em>case</em> stands for some bindings of
 * the names that are bound so far, each with the cuts of the box that lie in all its {@link
 * #ranges}.
 *
 * <p>Columns come in <em>slots</em> of three, and each name has the slot of its number. A message
 * or key takes the first column. A state takes all: its process, and the first and the last of a
 * range of states.
 */
public final class RowBatch {
  private static final int SLOT_WIDTH = 3;

  public final int capacity;
  public int size;

  /** What each row says of the cut. The array may be shared. */
  public RangeSlot[] ranges = {};

  /** Whether the order between processes is brought in. Without it, evaluation is looser. */
  public boolean ordered;

  private int[][] columns = new int[0][];

  public RowBatch(int capacity) {
    this.capacity = capacity;
  }

  /** The slot's first column: a process, a message, a key, or whatever else the slot is for. */
  public int[] members(int slot) {
    return column(slot, 0);
  }

  public int[] from(int slot) {
    return column(slot, 1);
  }

  public int[] to(int slot) {
    return column(slot, 2);
  }

  /** It is made when it is first asked for. */
  public int[] column(int slot, int offset) {
    int index = SLOT_WIDTH * slot + offset;
    if (index >= columns.length) {
      columns = Arrays.copyOf(columns, index + SLOT_WIDTH);
    }
    if (columns[index] == null) {
      columns[index] = new int[capacity];
    }
    return columns[index];
  }

  public void addRange(RangeSlot range) {
    ranges = Arrays.copyOf(ranges, ranges.length + 1);
    ranges[ranges.length - 1] = range;
  }

  /** Keeps these rows, which ascend. */
  public void keep(int[] rows, int count) {
    if (count < size) {
      gather(this, rows, count);
    }
  }

  public void copy(RowBatch source) {
    gather(source, null, source.size);
  }

  /** Becomes these rows of another batch, which may repeat; or with null, its first ones. */
  public void gather(RowBatch source, int[] rows, int count) {
    gather(source, rows, count, -1);
  }

  /** The same, but for one slot, which the caller is about to fill. */
  public void gather(RowBatch source, int[] rows, int count, int skipped) {
    for (int index = 0; index < source.columns.length; index++) {
      int[] values = source.columns[index];
      if (values != null && index / SLOT_WIDTH != skipped) {
        int[] own = column(index / SLOT_WIDTH, index % SLOT_WIDTH);
        if (rows == null) {
          System.arraycopy(values, 0, own, 0, count);
        } else {
          gather(values, rows, count, own);
        }
      }
    }
    size = count;
    ranges = source.ranges;
    ordered = source.ordered;
  }

  public static void gather(int[] source, int[] rows, int count, int[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = source[rows[i]];
    }
  }
}
