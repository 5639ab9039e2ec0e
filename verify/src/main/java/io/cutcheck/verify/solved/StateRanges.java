package io.cutcheck.verify.solved;

/**
 * The cuts that have a process in the states {@code from} to {@code to}, and meet the {@code rest}.
 * Each list ends with {@link #ANY}.
 */
record StateRanges(int process, int from, int to, StateRanges rest) {
  /** As {@code from} and as {@code to}, these ask for nothing. */
  static final int START = 0;

  static final int END = Integer.MAX_VALUE;

  static final StateRanges ANY = new StateRanges(-1, START, END, null);

  boolean isAny() {
    return rest == null;
  }

  /** The cuts that meet both. Null if they ask one process for different states. */
  StateRanges and(StateRanges others) {
    for (StateRanges one = this; !one.isAny(); one = one.rest) {
      for (StateRanges other = others; !other.isAny(); other = other.rest) {
        if (one.process == other.process && (one.from > other.to || other.from > one.to)) {
          return null;
        }
      }
    }
    StateRanges both = this;
    for (StateRanges other = others; !other.isAny(); other = other.rest) {
      both = new StateRanges(other.process, other.from, other.to, both);
    }
    return both;
  }
}
