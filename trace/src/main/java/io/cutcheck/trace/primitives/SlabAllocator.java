package io.cutcheck.trace.primitives;

/**
 * Hands out blocks of bytes from a few large arrays. The garbage collector never copies an array of
 * that size, whereas it would copy a hundred megabytes of small ones at every collection.
 */
public final class SlabAllocator {
  /** With its header, the array just fits one of the collector's regions. */
  private static final int LARGEST_SLAB = (1 << 20) - 128;

  /** A range of an array, after which {@link ByteWords#SLACK} more bytes can be read. */
  public record Block(byte[] bytes, int from, int to) {}

  private byte[] slab = new byte[ByteWords.SLACK];
  private int used;
  private char[] chars = {};
  private int usedChars;

  Block allocate(int size) {
    if (size > LARGEST_SLAB / 4) {
      return new Block(new byte[size + ByteWords.SLACK], 0, size);
    }
    if (used + size + ByteWords.SLACK > slab.length) {
      slab = new byte[Math.min(4 * slab.length + size, LARGEST_SLAB)];
      used = 0;
    }
    used += size;
    return new Block(slab, used - size, used);
  }

  /** Returns where they start in {@link #chars}. The count must be far below a slab's. */
  public int allocateChars(int count) {
    if (usedChars + count > chars.length) {
      chars = new char[Math.min(4 * chars.length + count, LARGEST_SLAB / Character.BYTES)];
      usedChars = 0;
    }
    usedChars += count;
    return usedChars - count;
  }

  public char[] chars() {
    return chars;
  }
}
