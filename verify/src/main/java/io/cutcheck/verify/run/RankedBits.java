package io.cutcheck.verify.run;

/** Bits that tell in constant time how many are set up to a place (Jacobson 1989). Immutable. */
public final class RankedBits {
  /** Each has 32 bits in its low half, and the number of set bits before them in the high. */
  private final long[] words;

  /** The bits come 32 to a word. */
  public RankedBits(int[] bits) {
    words = new long[bits.length];
    for (int word = 0, count = 0; word < bits.length; word++) {
      words[word] = (long) count << 32 | Integer.toUnsignedLong(bits[word]);
      count += Integer.bitCount(bits[word]);
    }
  }

  /** The bit itself is included. */
  public int countUpTo(int bit) {
    long word = words[bit >> 5];
    return (int) (word >> 32) + Integer.bitCount((int) word << ~bit);
  }

  /** All ones if the bit is set, and otherwise 0. */
  int mask(int bit) {
    return (int) words[bit >> 5] << ~bit >> 31;
  }
}
