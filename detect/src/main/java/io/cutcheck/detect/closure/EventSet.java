package io.cutcheck.detect.closure;

/** A bit for each event. Unlike {@link java.util.BitSet} it never grows, so it needs no branch. */
final class EventSet {
  private final long[] words;

  EventSet(int events) {
    words = new long[(events >> 6) + 1];
  }

  void add(int event) {
    words[event >> 6] |= 1L << event;
  }

  /** 1 for a member, otherwise 0. */
  int bit(int event) {
    return (int) (words[event >> 6] >>> event) & 1;
  }

  boolean contains(int event) {
    return bit(event) != 0;
  }

  /** The members as they are now, numbered from 0 in ascending order. */
  Numbering numbering() {
    int[] before = new int[words.length];
    for (int word = 1; word < words.length; word++) {
      before[word] = before[word - 1] + Long.bitCount(words[word - 1]);
    }
    return new Numbering(words, before);
  }

  /** Small enough to stay in the cache, which a table of an int for each event would not. */
  static final class Numbering {
    private final long[] words;
    private final int[] before;

    private Numbering(long[] words, int[] before) {
      this.words = words;
      this.before = before;
    }

    /** The number of the last member that is not greater than the event. */
    int floor(int event) {
      return before[event >> 6] + Long.bitCount(words[event >> 6] << ~event) - 1;
    }
  }
}
