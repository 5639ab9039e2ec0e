package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.Steps;

/**
 * A place to split a case: a range of states, and so many changes in a row within that.
 *
 * @param slot the range's first, or {@link #OF_CUT}
 * @param steps has the changes' positions; null if each change is its own position
 * @param offset turns a position into a state of the range
 */
public record Split(
    int slot, int process, Steps steps, int first, int count, int offset, long weight) {
  /** In place of a range's slot: split the cuts, by the state of a process. */
  public static final int OF_CUT = Batch.NO_SLOT;

  /** A name's own range comes first, as narrowing it often settles the members of an aggregate. */
  private static final int OWN_RANGE_FACTOR = 64;

  /** Parts the states below this one from the others. */
  static Split before(int slot, int process, int state, int weight) {
    return new Split(slot, process, null, state, 1, 0, weight);
  }

  /** The first state after one of the changes, which are numbered from 0. */
  public int stateAfter(int change) {
    return (steps == null ? first + change : steps.start(first + change)) + offset;
  }

  long priority() {
    return slot == OF_CUT ? weight : weight * OWN_RANGE_FACTOR;
  }
}
