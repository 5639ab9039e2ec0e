package io.cutcheck.verify.interval;

/**
 * Where to bisect a case so that an expression's interval narrows, packed in a {@code long} so that
 * the greater of two hints is the better. A <em>dimension</em> is a range of states: a process's
 * range in the box, or that of a name bound to fixed states. No result depends on a hint.
 */
public final class SplitHint {
  public static final long NONE = 0;

  private static final int STATE_BITS = 28;
  private static final int DIMENSION_BITS = 18;
  private static final int WEIGHT_SHIFT = STATE_BITS + DIMENSION_BITS;
  private static final int DROPPED_FLOAT_BITS = 15;
  private static final long PREFERRED = 1L << 62;

  private SplitHint() {}

  /**
   * @param state the first state of the upper half
   * @param weight about how many changes the range has; below 1 for a last resort
   * @param preferred whether the search has bound the dimension already
   */
  static long of(int dimension, int state, float weight, boolean preferred) {
    long rounded = Float.floatToRawIntBits(weight) >> DROPPED_FLOAT_BITS;
    return (preferred ? PREFERRED : 0)
        | rounded << WEIGHT_SHIFT
        | (long) dimension << STATE_BITS
        | state;
  }

  /** A weight below 1 that is greatest for a split in the middle of the range. */
  static float lastResort(int from, int state, int to) {
    return Math.min(state - from, to - state + 1) * 0x1p-32f;
  }

  public static int dimension(long hint) {
    return (int) (hint >> STATE_BITS) & (1 << DIMENSION_BITS) - 1;
  }

  public static int state(long hint) {
    return (int) hint & (1 << STATE_BITS) - 1;
  }

  public static boolean isLastResort(long hint) {
    return (hint & ~PREFERRED) < of(0, 0, 1, false);
  }

  /** Whether the hint is for a bound dimension that has more than so many changes. */
  public static boolean outweighs(long hint, int changes) {
    return hint >> WEIGHT_SHIFT > of(0, 0, changes, true) >> WEIGHT_SHIFT;
  }
}
