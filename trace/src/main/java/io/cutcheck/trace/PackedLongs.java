package io.cutcheck.trace;

/**
 * An immutable array of longs, stored as offsets from the least. The bits of each are a power of
 * two, or none, so that no offset spans two words and reading one takes no branch.
 */
final class PackedLongs {
  final long least;
  final long greatest;
  private final long mask;
  private final int logOfBits;
  private final int logOfPerWord;
  private final long[] words;

  /**
   * Room for values from least to greatest, each of which may be {@link #set} once before anyone
   * reads. Until then it is the least.
   */
  PackedLongs(int size, long least, long greatest) {
    int bits = least >= greatest ? 0 : Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    this.least = least;
    this.greatest = greatest;
    logOfBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bits, 1) - 1);
    logOfPerWord = bits == 0 ? Integer.SIZE - 1 : 6 - logOfBits;
    mask = bits == 0 ? 0 : -1L >>> -bits;
    words = new long[(size >>> logOfPerWord) + 1];
  }

  void set(int index, long value) {
    words[index >>> logOfPerWord] |= value - least << (index << logOfBits);
  }

  /** A shift takes its distance modulo 64, which is the place within the word. */
  long get(int index) {
    return least + (words[index >>> logOfPerWord] >>> (index << logOfBits) & mask);
  }

  long memoryBytes() {
    return 8L * words.length;
  }
}
