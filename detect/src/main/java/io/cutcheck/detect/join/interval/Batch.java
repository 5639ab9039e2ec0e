package io.cutcheck.detect.join.interval;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Some cases of a join, a row for each, as columns of integers. Each column has a number, its
 * <em>slot</em>. A range of states takes three slots in a row: the process, the first state and the
 * last. Some ranges are <em>windows</em>: the cuts of a case are those that lie in all its windows.
 */
public final class Batch {
  /** Enough to spread the cost of a call thin, and few enough to stay in the processor's cache. */
  public static final int CAPACITY = 256;

  /** The rows 0, 1, 2 and so on. Only read it. */
  public static final int[] ALL_ROWS = IntStream.range(0, CAPACITY).toArray();

  public static final int NO_SLOT = -1;

  private int[][] columns = new int[16][];
  private final IntArrayList slots = new IntArrayList();
  private int[] windows = new int[0];
  private int size;
  private int splitSlot = NO_SLOT;

  public int size() {
    return size;
  }

  public void setSize(int rows) {
    size = rows;
  }

  /** The column in this slot, which is added if the batch has none. */
  public int[] column(int slot) {
    int[] column = slot < columns.length ? columns[slot] : null;
    return column != null ? column : addColumn(slot);
  }

  private int[] addColumn(int slot) {
    if (slot >= columns.length) {
      columns = Arrays.copyOf(columns, 2 * slot);
    }
    slots.add(slot);
    columns[slot] = new int[CAPACITY];
    return columns[slot];
  }

  /** The first slot of each window. Only read it. */
  public int[] windows() {
    return windows;
  }

  /** The one range in which all rows differ from the cases that they are parts of, if any. */
  public int splitSlot() {
    return splitSlot;
  }

  public void setSplitSlot(int slot) {
    splitSlot = slot;
  }

  public void addWindow(int slot) {
    windows = Arrays.copyOf(windows, windows.length + 1);
    windows[windows.length - 1] = slot;
  }

  /** Drops all but these rows, which ascend. */
  public void keep(int[] rows, int count) {
    if (count < size) {
      copy(this, rows, count);
    }
  }

  /** Becomes these rows of another batch. A row may be taken several times. */
  public void copy(Batch source, int[] rows, int count) {
    for (int i = 0; count > 0 && i < source.slots.size(); i++) {
      int slot = source.slots.getInt(i);
      gather(source.columns[slot], rows, count, column(slot));
    }
    windows = source.windows;
    size = count;
  }

  public static void gather(int[] source, int[] rows, int count, int[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = source[rows[i]];
    }
  }
}
