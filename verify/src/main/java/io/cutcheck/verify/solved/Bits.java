package io.cutcheck.verify.solved;

/** Sets of small numbers in arrays of a fixed size. Unlike a BitSet's, no removal scans them. */
final class Bits {
  private Bits() {}

  static long[] forSize(int size) {
    return new long[Math.ceilDiv(size, Long.SIZE)];
  }

  static boolean has(long[] bits, int number) {
    return (bits[number >>> 6] >>> number & 1) != 0;
  }

  static void put(long[] bits, int number, boolean isIn) {
    long bit = 1L << number;
    bits[number >>> 6] = isIn ? bits[number >>> 6] | bit : bits[number >>> 6] & ~bit;
  }

  /** Adds the numbers from {@code from} up to {@code to}, without that. */
  static void addRange(long[] bits, int from, int to) {
    for (int at = from; at < to; at = (at | Long.SIZE - 1) + 1) {
      bits[at >>> 6] |= -1L << at & (at >>> 6 == to >>> 6 ? ~(-1L << to) : -1);
    }
  }

  /** The least member that is no less than {@code from}, or -1. */
  static int next(long[] bits, int from) {
    long mask = -1L << from;
    for (int word = from >>> 6; word < bits.length; word++, mask = -1) {
      if ((bits[word] & mask) != 0) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(bits[word] & mask);
      }
    }
    return -1;
  }
}
