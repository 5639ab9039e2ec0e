package io.cutcheck.verify.solved;

/**
 * The cuts that have a process in the states {@code from} to {@code to}, and meet the {@code rest}.
 * Each list ends with {@link #ANY}. An array of these stands for the cuts that meet any, and is
 * never changed.
 *
 * @param stretches null, or else ascending parts of the range, in one of which the process is
 */
record StateRanges(int process, int from, int to, StateRanges[] stretches, StateRanges rest) {
  /** As {@code from} and as {@code to}, these ask for nothing. */
  static final int START = 0;

  static final int END = Integer.MAX_VALUE;

  static final StateRanges ANY = new StateRanges(-1, START, END, null);
  static final StateRanges[] EVERYWHERE = {ANY};
  static final StateRanges[] NOWHERE = {};

  /** Collects the cases of an "or". */
  static final class Union {
    private StateRanges[] cases = NOWHERE;
    private int size;

    Union add(StateRanges... more) {
      if (size == 0) {
        cases = more;
      } else if (more.length > 0) {
        // An array that was given is full, so it is not written to.
        cases = size + more.length > cases.length ? copy(cases, 2 * size + more.length) : cases;
        System.arraycopy(more, 0, cases, size, more.length);
      }
      size += more.length;
      return this;
    }

    StateRanges[] toArray() {
      return first(cases, size);
    }
  }

  StateRanges(int process, int from, int to, StateRanges rest) {
    this(process, from, to, null, rest);
  }

  static StateRanges[] first(StateRanges[] cases, int count) {
    return count == cases.length ? cases : copy(cases, count);
  }

  /** Unlike {@code Arrays.copyOf}, it needs no reflection. */
  private static StateRanges[] copy(StateRanges[] cases, int length) {
    var copy = new StateRanges[length];
    System.arraycopy(cases, 0, copy, 0, Math.min(length, cases.length));
    return copy;
  }

  /** The cuts in any of these ascending ranges of one process. */
  static StateRanges joining(StateRanges[] stretches) {
    int to = stretches[stretches.length - 1].to;
    return new StateRanges(stretches[0].process, stretches[0].from, to, stretches, ANY);
  }

  boolean isAny() {
    return rest == null;
  }

  /** The cuts that meet both. Null if they ask one process for different states. */
  StateRanges and(StateRanges others) {
    for (StateRanges one = this; !one.isAny(); one = one.rest) {
      for (StateRanges other = others; !other.isAny(); other = other.rest) {
        if (one.process == other.process && !one.sharesAStateWith(other)) {
          return null;
        }
      }
    }
    StateRanges both = this;
    for (StateRanges other = others; !other.isAny(); other = other.rest) {
      both = new StateRanges(other.process, other.from, other.to, other.stretches, both);
    }
    return both;
  }

  /** Of the first ranges alone, which are of one process. */
  boolean sharesAStateWith(StateRanges other) {
    if (from > other.to || other.from > to) {
      return false;
    } else if (stretches == null) {
      return other.stretches == null || other.sharesAStateWith(this);
    }
    for (StateRanges stretch : stretches) {
      if (other.sharesAStateWith(stretch)) {
        return true;
      }
    }
    return false;
  }
}
