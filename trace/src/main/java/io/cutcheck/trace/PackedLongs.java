package io.cutcheck.trace;

/** An immutable array of longs, stored as offsets from the least in 1, 2, 4 or 8 bytes each. */
final class PackedLongs {
  private final long base;
  private final int size;

  // Exactly one of these is not null.
  private final byte[] bytes;
  private final char[] chars;
  private final int[] ints;
  private final long[] longs;

  /**
   * Room for values from least to greatest, which {@link #set} fills in before anyone reads. Until
   * then each is the least.
   */
  PackedLongs(int size, long least, long greatest) {
    int bits = size == 0 ? 0 : Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    this.base = least;
    this.size = size;
    bytes = bits <= 8 ? new byte[size] : null;
    chars = bits > 8 && bits <= 16 ? new char[size] : null;
    ints = bits > 16 && bits <= 32 ? new int[size] : null;
    longs = bits > 32 ? new long[size] : null;
  }

  static PackedLongs of(long[] values) {
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (long value : values) {
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    var packed = new PackedLongs(values.length, least, greatest);
    for (int i = 0; i < values.length; i++) {
      packed.set(i, values[i]);
    }
    return packed;
  }

  void set(int index, long value) {
    if (bytes != null) {
      bytes[index] = (byte) (value - base);
    } else if (chars != null) {
      chars[index] = (char) (value - base);
    } else if (ints != null) {
      ints[index] = (int) (value - base);
    } else {
      longs[index] = value - base;
    }
  }

  /** Sets a run of values, from the start of the given array. */
  void setAll(int from, long[] values, int count) {
    for (int i = 0; i < count; i++) {
      set(from + i, values[i]);
    }
  }

  long get(int index) {
    if (bytes != null) {
      return base + (bytes[index] & 0xff);
    }
    if (chars != null) {
      return base + chars[index];
    }
    return ints != null ? base + (ints[index] & 0xffffffffL) : base + longs[index];
  }

  int size() {
    return size;
  }

  long memoryBytes() {
    return (long) size * (bytes != null ? 1 : chars != null ? 2 : ints != null ? 4 : 8);
  }
}
