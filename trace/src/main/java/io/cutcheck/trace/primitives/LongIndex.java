package io.cutcheck.trace.primitives;

import java.util.BitSet;

/**
 * Finds a long's position in an array of distinct longs, in constant time: by a direct table if the
 * values lie close together, and by open addressing otherwise.
 */
public final class LongIndex {
  public static final int ABSENT = -1;

  private final long[] values;
  private final long least;
  private final boolean direct;

  /** A slot holds a position plus one. */
  private final int[] slots;

  /** Indexes all but the positions that are left out. */
  public LongIndex(long[] values, BitSet leftOut) {
    this.values = values;
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (long value : values) {
      low = Math.min(low, value);
      high = Math.max(high, value);
    }
    int hashed = Integer.highestOneBit(values.length + 1) * 4;
    least = low;
    direct = values.length > 0 && Long.compareUnsigned(high - low, hashed) < 0;
    slots = new int[direct ? (int) (high - low) + 1 : hashed];
    for (int position = 0; position < values.length; position++) {
      if (!leftOut.get(position)) {
        slots[direct ? (int) (values[position] - low) : slotOf(values[position])] = position + 1;
      }
    }
  }

  public int positionOf(long value) {
    if (direct) {
      long offset = value - least;
      return Long.compareUnsigned(offset, slots.length) < 0 ? slots[(int) offset] - 1 : ABSENT;
    }
    return slots[slotOf(value)] - 1;
  }

  /** The slot that holds the value, or the empty one where it belongs. */
  private int slotOf(long value) {
    int mask = slots.length - 1;
    int slot = (int) (ByteWords.hash(value, 0) >>> 32) & mask;
    while (slots[slot] != 0 && values[slots[slot] - 1] != value) {
      slot = slot + 1 & mask;
    }
    return slot;
  }
}
