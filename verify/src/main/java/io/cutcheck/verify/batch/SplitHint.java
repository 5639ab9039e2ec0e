package io.cutcheck.verify.batch;

import io.cutcheck.verify.formula.Name;

/**
 * Where to halve a case so that an interval narrows, packed in a {@code long} so that the greater
 * of two hints is the better. It names a <em>dimension</em> and the first state of the upper half.
 * A dimension is the cut's range on one process, or the range of a name for past states.
 *
 * <p>A hint always lies inside its range, so halving ends. No result depends on which one is taken.
 */
public final class SplitHint {
  public static final long NONE = 0;

  /** What halving would tell apart, from the least promising to the most. */
  public enum Rank {
    /** Whether the cut has an event, on a process that the case may not mention yet. */
    OTHER_POSITION,
    /** The values of a member of an inner aggregate. */
    OTHER_VALUE,
    /** The states of a name, by their numbers. */
    OWN_POSITION,
    /** The values that a name reads. */
    OWN_VALUE
  }

  public static final int HEAVIEST = (1 << 14) - 1;

  private static final int STATE_BITS = 30;
  private static final int DIMENSION_BITS = 17;
  private static final int WEIGHT_SHIFT = STATE_BITS + DIMENSION_BITS;
  private static final int RANK_SHIFT = WEIGHT_SHIFT + 14;

  /** The dimensions below this are processes. */
  private static final int FIRST_NAME = 1 << 16;

  private SplitHint() {}

  /** The weight is about how many changes the range has. The state is positive. */
  static long of(Rank rank, int weight, int dimension, int state) {
    return (long) rank.ordinal() << RANK_SHIFT
        | (long) Math.min(weight, HEAVIEST) << WEIGHT_SHIFT
        | (long) dimension << STATE_BITS
        | state;
  }

  static int dimensionOf(Name name) {
    return FIRST_NAME + name.number();
  }

  /** The slot of the name whose range is to be halved; negative if it is the cut's. */
  public static int slot(long hint) {
    return process(hint) - FIRST_NAME;
  }

  public static int process(long hint) {
    return (int) (hint >> STATE_BITS) & (1 << DIMENSION_BITS) - 1;
  }

  public static int state(long hint) {
    return (int) hint & (1 << STATE_BITS) - 1;
  }

  public static int weight(long hint) {
    return (int) (hint >> WEIGHT_SHIFT) & HEAVIEST;
  }

  public static boolean isOwnValue(long hint) {
    return hint >> RANK_SHIFT == Rank.OWN_VALUE.ordinal();
  }
}
