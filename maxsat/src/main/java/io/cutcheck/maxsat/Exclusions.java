package io.cutcheck.maxsat;

/**
 * Which of the objective's literals can't be true together, by their places in it. Only the first
 * {@link #MOST} count. Both are sets of bits.
 *
 * @param excluded for each, some that are never true with it; it need not be symmetric
 * @param impossible those that are never true
 */
public record Exclusions(long[][] excluded, long[] impossible) {
  /** There is a bit for each pair. */
  public static final int MOST = 1 << 14;

  /** Of so many literals, with nothing known. */
  public static Exclusions none(int literals) {
    int size = Math.min(literals, MOST);
    int words = Math.ceilDiv(size, Long.SIZE);
    return new Exclusions(new long[size][words], new long[words]);
  }
}
