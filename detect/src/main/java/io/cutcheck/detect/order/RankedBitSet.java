package io.cutcheck.detect.order;

/**
 * A fixed-size bit set whose members can be numbered in ascending order. Unlike {@link
 * java.util.BitSet} it never grows, so needs no branch.
 */
public final class RankedBitSet {
  private final long[] words;

  public RankedBitSet(int limit) {
    words = new long[(limit >> 6) + 1];
  }

  public void add(int number) {
    words[number >> 6] |= 1L << number;
  }

  /** Adds the number if the bit is 1. */
  public void add(int number, long bit) {
    words[number >> 6] |= bit << number;
  }

  /** Writes the members from this number on into the array, as many as fit, and counts them. */
  public int list(int from, int[] members) {
    int count = 0;
    long mask = -1L << from;
    for (int word = from >> 6; word < words.length && count < members.length; word++, mask = -1) {
      for (long bits = words[word] & mask; bits != 0 && count < members.length; bits &= bits - 1) {
        members[count++] = word << 6 | Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  public int[] toArray() {
    int[] members = new int[count()];
    list(0, members);
    return members;
  }

  /** The other must have the same limit. */
  public void addAll(RankedBitSet other) {
    for (int word = 0; word < words.length; word++) {
      words[word] |= other.words[word];
    }
  }

  public int count() {
    int count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** 1 for a member, otherwise 0. */
  public int bit(int number) {
    return (int) (words[number >> 6] >>> number) & 1;
  }

  /** The least member from this number on, or {@link Integer#MAX_VALUE}. */
  public int next(int from) {
    int word = from >> 6;
    long bits = words[word] & -1L << from;
    while (bits == 0 && ++word < words.length) {
      bits = words[word];
    }
    return bits == 0 ? Integer.MAX_VALUE : word << 6 | Long.numberOfTrailingZeros(bits);
  }

  /** The members, counted from 0 in ascending order. Add no more after this. */
  public Numbering numbering() {
    int[] before = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      before[word + 1] = before[word] + Long.bitCount(words[word]);
    }
    return new Numbering(words, before);
  }

  /** Small enough to stay in the cache, which a table of an int for each number would not. */
  public static final class Numbering {
    private final long[] words;
    private final int[] before;

    private Numbering(long[] words, int[] before) {
      this.words = words;
      this.before = before;
    }

    /** The place of the last member that is not greater than the number. */
    public int floor(int number) {
      return before[number >> 6] + Long.bitCount(words[number >> 6] << ~number) - 1;
    }
  }
}
