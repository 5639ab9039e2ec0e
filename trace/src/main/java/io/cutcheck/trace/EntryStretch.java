package io.cutcheck.trace;

import java.util.Arrays;

/**
 * Many consecutive entries of a {@link ColumnBuilder}, as offsets from their least position and
 * value, in planes of 16 bits. No entry depends on the one before, so the compiler turns each loop
 * into vector instructions.
 */
final class EntryStretch {
  static final int FEWEST = 32;
  static final int MOST = 2048;

  final int count;
  final long least;
  final long greatest;

  private final int firstPosition;
  private final int valuePlanes;
  private final char[] planes;
  private final int start;

  /** Their owners must {@link #fit}. */
  EntryStretch(SlabAllocator slabs, int[] owners, int offset, long[] values, int from, int count) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = from; i < from + count; i++) {
      low = Math.min(low, values[i]);
      high = Math.max(high, values[i]);
    }
    this.count = count;
    least = low;
    greatest = high;
    firstPosition = owners[from] + offset;
    valuePlanes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(high - low), Character.SIZE);
    start = slabs.allocateChars((1 + valuePlanes) * count);
    planes = slabs.chars();
    writePositions(owners, from, planes, start, count);
    for (int plane = 0; plane < valuePlanes; plane++) {
      writePlane(
          values, from, low, Character.SIZE * plane, planes, start + (1 + plane) * count, count);
    }
  }

  /** Whether these owners, which never fall, lie close enough. */
  static boolean fit(int[] owners, int from, int count) {
    return owners[from + count - 1] - owners[from] <= Character.MAX_VALUE;
  }

  private static void writePositions(int[] owners, int from, char[] into, int at, int count) {
    int first = owners[from];
    for (int i = 0; i < count; i++) {
      into[at + i] = (char) (owners[from + i] - first);
    }
  }

  private static void writePlane(
      long[] values, int from, long least, int shift, char[] into, int at, int count) {
    for (int i = 0; i < count; i++) {
      into[at + i] = (char) (values[from + i] - least >>> shift);
    }
  }

  void read(int offset, int[] positions, long[] values) {
    readPositions(planes, start, firstPosition + offset, positions, count);
    if (valuePlanes == 0) {
      Arrays.fill(values, 0, count, least);
    } else {
      readPlane(planes, start + count, least, values, count);
    }
    for (int plane = 1; plane < valuePlanes; plane++) {
      addPlane(planes, start + (1 + plane) * count, Character.SIZE * plane, values, count);
    }
  }

  private static void readPositions(char[] plane, int at, int first, int[] into, int count) {
    for (int i = 0; i < count; i++) {
      into[i] = first + plane[at + i];
    }
  }

  private static void readPlane(char[] plane, int at, long least, long[] into, int count) {
    for (int i = 0; i < count; i++) {
      into[i] = least + plane[at + i];
    }
  }

  private static void addPlane(char[] plane, int at, int shift, long[] into, int count) {
    for (int i = 0; i < count; i++) {
      into[i] += (long) plane[at + i] << shift;
    }
  }
}
