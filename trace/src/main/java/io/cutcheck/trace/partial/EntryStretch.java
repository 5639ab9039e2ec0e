package io.cutcheck.trace.partial;

import io.cutcheck.trace.primitives.SlabAllocator;
import java.util.Arrays;

/**
 * Consecutive entries of a {@link ColumnBuilder}, as offsets from their least position and their
 * least value, in planes of 16 bits. No entry depends on the one before, so the compiler turns each
 * loop into vector instructions.
 */
final class EntryStretch {
  final int count;
  final long least;
  final long greatest;

  private final int leastPosition;
  private final int positionPlanes;
  private final int valuePlanes;
  private final char[] planes;
  private final int start;

  /** The positions are the owners plus the offset. */
  EntryStretch(SlabAllocator slabs, int[] owners, int offset, long[] values, int from, int count) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = from; i < from + count; i++) {
      low = Math.min(low, values[i]);
      high = Math.max(high, values[i]);
    }
    int first = Integer.MAX_VALUE;
    int last = Integer.MIN_VALUE;
    for (int i = from; i < from + count; i++) {
      first = Math.min(first, owners[i]);
      last = Math.max(last, owners[i]);
    }
    this.count = count;
    least = low;
    greatest = high;
    leastPosition = first + offset;
    positionPlanes = last - first <= Character.MAX_VALUE ? 1 : 2;
    valuePlanes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(high - low), Character.SIZE);
    start = slabs.allocateChars((positionPlanes + valuePlanes) * count);
    planes = slabs.chars();
    for (int plane = 0; plane < positionPlanes; plane++) {
      write(owners, from, first, Character.SIZE * plane, start + plane * count);
    }
    for (int plane = 0; plane < valuePlanes; plane++) {
      write(values, from, Character.SIZE * plane, start + (positionPlanes + plane) * count);
    }
  }

  private void write(int[] owners, int from, int first, int shift, int at) {
    for (int i = 0; i < count; i++) {
      planes[at + i] = (char) (owners[from + i] - first >>> shift);
    }
  }

  private void write(long[] values, int from, int shift, int at) {
    for (int i = 0; i < count; i++) {
      planes[at + i] = (char) (values[from + i] - least >>> shift);
    }
  }

  void read(int offset, int[] positions, long[] values) {
    Arrays.fill(positions, 0, count, leastPosition + offset);
    for (int plane = 0; plane < positionPlanes; plane++) {
      add(start + plane * count, Character.SIZE * plane, positions);
    }
    Arrays.fill(values, 0, count, least);
    for (int plane = 0; plane < valuePlanes; plane++) {
      add(start + (positionPlanes + plane) * count, Character.SIZE * plane, values);
    }
  }

  private void add(int at, int shift, int[] positions) {
    for (int i = 0; i < count; i++) {
      positions[i] += planes[at + i] << shift;
    }
  }

  private void add(int at, int shift, long[] values) {
    for (int i = 0; i < count; i++) {
      values[i] += (long) planes[at + i] << shift;
    }
  }
}
