package io.cutcheck.trace.primitives;

/**
 * An immutable array of longs, stored as offsets from the least. The bits of each are a power of
 * two, or none, so that no offset spans two words and reading one takes no branch.
 */
public final class PackedLongs {
  public final long least;
  public final long greatest;
  private final long mask;
  private final int logOfBits;
  private final int logOfPerWord;
  private final long[] words;

  /**
   * Room for values from least to greatest, each of which may be {@link #set} once before anyone
   * reads. Until then it is the least.
   */
  public PackedLongs(int size, long least, long greatest) {
    int bits = least >= greatest ? 0 : Long.SIZE - Long.numberOfLeadingZeros(greatest - least);
    this.least = least;
    this.greatest = greatest;
    logOfBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bits, 1) - 1);
    logOfPerWord = bits == 0 ? Integer.SIZE - 1 : 6 - logOfBits;
    mask = bits == 0 ? 0 : -1L >>> -bits;
    words = new long[(size >>> logOfPerWord) + 1];
  }

  public void set(int index, long value) {
    words[index >>> logOfPerWord] |= value - least << (index << logOfBits);
  }

  /** As {@link #set} for some consecutive values. A word is stored whole, and never loaded. */
  public void setAll(int index, long[] values, int count) {
    if (mask == 0) {
      return;
    }
    int perWord = 1 << logOfPerWord;
    int head = Math.min(count, -index & perWord - 1);
    int whole = count - head >> logOfPerWord;
    for (int i = 0; i < head; i++) {
      set(index + i, values[i]);
    }
    int first = index + head >>> logOfPerWord;
    switch (perWord) {
      case 2 -> packTwos(values, head, first, whole);
      case 4 -> packFours(values, head, first, whole);
      default -> pack(values, head, first, whole);
    }
    for (int i = head + whole * perWord; i < count; i++) {
      set(index + i, values[i]);
    }
  }

  private void packTwos(long[] values, int from, int firstWord, int count) {
    for (int word = 0; word < count; word++) {
      int at = from + 2 * word;
      words[firstWord + word] = values[at] - least | values[at + 1] - least << 32;
    }
  }

  private void packFours(long[] values, int from, int firstWord, int count) {
    for (int word = 0; word < count; word++) {
      int at = from + 4 * word;
      words[firstWord + word] =
          values[at] - least
              | values[at + 1] - least << 16
              | values[at + 2] - least << 32
              | values[at + 3] - least << 48;
    }
  }

  private void pack(long[] values, int from, int firstWord, int count) {
    long word = 0;
    for (int i = 0, end = count << logOfPerWord; i < end; i++) {
      int shift = i << logOfBits & 63;
      word = word & (long) -shift >> 63 | values[from + i] - least << shift;
      words[firstWord + (i >>> logOfPerWord)] = word;
    }
  }

  /** A shift takes its distance modulo 64, which is the place within the word. */
  public long get(int index) {
    return least + (words[index >>> logOfPerWord] >>> (index << logOfBits) & mask);
  }

  public long memoryBytes() {
    return 8L * words.length;
  }

  public void addTo(ArrayHasher hash) {
    hash.add(least);
    hash.add(logOfBits);
    hash.add(words);
  }
}
