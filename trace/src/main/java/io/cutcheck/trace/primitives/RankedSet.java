package io.cutcheck.trace.primitives;

import java.util.Arrays;

/**
 * An immutable set of the numbers below a bound, which tells a member's rank: how many are smaller.
 * A dense set is a bitmap, and answers in constant time; a sparse one is a sorted array.
 */
public final class RankedSet {
  static final int ABSENT = -1;

  private final int size;

  /** For each 32 numbers, the members before them in the high half, and their bits in the low. */
  private final long[] words;

  /** For a dense set, made only when it is asked for. */
  private volatile int[] members;

  /** Room for the members, which {@link #add} fills in before anyone reads. */
  public RankedSet(int size, int bound) {
    this.size = size;
    boolean dense = size > bound / 16;
    words = dense ? new long[bound / 32 + 1] : null;
    members = dense ? null : new int[size];
  }

  /** Adds one or more members in ascending order, from the given rank on. */
  public void add(int rank, int[] batch, int count) {
    if (words == null) {
      System.arraycopy(batch, 0, members, rank, count);
      return;
    }
    // The word is kept in a register, and there is no branch on where the next one starts.
    int place = batch[0] >>> 5;
    long word = words[place] == 0 ? (long) rank << 32 : words[place];
    for (int i = 0; i < count; i++) {
      int next = batch[i] >>> 5;
      long isNew = place - next >> 31;
      word = word & ~isNew | (long) (rank + i) << 32 & isNew | 1L << (batch[i] & 31);
      words[next] = word;
      place = next;
    }
  }

  public int size() {
    return size;
  }

  /** The member's rank, or a negative number if it is no member. */
  public int rankOf(int number) {
    if (words == null) {
      return Arrays.binarySearch(members, number);
    }
    long word = words[number >>> 5];
    int upTo = (int) word << ~number; // the number's own bit is now the sign
    return upTo < 0 ? (int) (word >>> 32) + Integer.bitCount(upTo) - 1 : ABSENT;
  }

  /** It may end after the last member's word. */
  public int[] bits() {
    if (words != null) {
      int[] bits = new int[words.length];
      Arrays.setAll(bits, word -> (int) words[word]);
      return bits;
    }
    int[] bits = new int[size == 0 ? 0 : members[size - 1] / 32 + 1];
    for (int member : members) {
      bits[member >>> 5] |= 1 << member;
    }
    return bits;
  }

  public int memberAt(int rank) {
    int[] listed = members;
    return (listed != null ? listed : listMembers())[rank];
  }

  private synchronized int[] listMembers() {
    if (members == null) {
      int[] listed = new int[size];
      for (int word = 0, rank = 0; word < words.length; word++) {
        for (int bits = (int) words[word]; bits != 0; bits &= bits - 1) {
          listed[rank++] = 32 * word + Integer.numberOfTrailingZeros(bits);
        }
      }
      members = listed;
    }
    return members;
  }

  /** With the list of members, whether or not that is made yet. */
  public long memoryBytes() {
    return 4L * size + (words == null ? 0 : 8L * words.length);
  }
}
