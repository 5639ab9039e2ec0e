package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.column.Steps;
import java.util.Arrays;

/**
 * For each row of a batch, the best place to split it: a range of states, and the changes of one
 * value within that. They are for one level of aggregates, since an aggregate splits the ranges of
 * its own names itself and leaves the rest to those around it. The cut belongs to level 0.
 */
public final class Splits {
  /** In place of a range's slot: split the cuts, by the state of a process. */
  public static final int OF_CUT = -1;

  /** A name's own range comes first, as narrowing it often settles the members of an aggregate. */
  private static final int OWN_RANGE_FACTOR = 64;

  private final long[] weights = new long[Batch.CAPACITY];
  private final int[] slots = new int[Batch.CAPACITY];
  private final int[] processes = new int[Batch.CAPACITY];
  private final Steps[] steps = new Steps[Batch.CAPACITY];
  private final int[] firstChanges = new int[Batch.CAPACITY];
  private final int[] changeCounts = new int[Batch.CAPACITY];
  private final int[] offsets = new int[Batch.CAPACITY];
  private int level;

  /** Forgets all proposals, and takes those for this level from now on. */
  public void reset(int newLevel) {
    level = newLevel;
    Arrays.fill(weights, 0);
  }

  public int level() {
    return level;
  }

  /**
   * Proposes to split at so many changes in a row. The greatest weight wins.
   *
   * @param of has the changes' positions; null if each change is its own position
   * @param offset turns a position into a state of the range
   */
  void propose(int row, int slot, int process, Steps of, int first, int count, int offset) {
    if (outweighs(row, slot == OF_CUT ? count : (long) count * OWN_RANGE_FACTOR)) {
      set(row, slot, process, of, first, count, offset);
    }
  }

  /** Proposes to part the states below this one from the others. */
  void proposeOne(int row, int slot, int process, int state, int weight) {
    if (outweighs(row, slot == OF_CUT ? weight : (long) weight * OWN_RANGE_FACTOR)) {
      set(row, slot, process, null, state, 1, 0);
    }
  }

  /** Proposes what another batch's row has. */
  public void proposeSame(int row, Splits other, int otherRow) {
    if (outweighs(row, other.weights[otherRow])) {
      copy(row, other, otherRow);
    }
  }

  /** Takes the other's proposal for the same row if that has fewer changes, or this has none. */
  public void preferFewer(int row, Splits other) {
    if (other.has(row) && (!has(row) || other.changeCounts[row] < changeCounts[row])) {
      weights[row] = other.weights[row];
      copy(row, other, row);
    }
  }

  public boolean has(int row) {
    return weights[row] > 0;
  }

  /** The first slot of the range to split, or {@link #OF_CUT}. */
  public int slot(int row) {
    return slots[row];
  }

  public int process(int row) {
    return processes[row];
  }

  public int changeCount(int row) {
    return changeCounts[row];
  }

  /** The first state after one of the changes, which are numbered from 0. */
  public int stateAfter(int row, int change) {
    int index = firstChanges[row] + change;
    return (steps[row] == null ? index : steps[row].start(index)) + offsets[row];
  }

  private boolean outweighs(int row, long weight) {
    boolean heavier = weight > weights[row];
    weights[row] = Math.max(weights[row], weight);
    return heavier;
  }

  private void copy(int row, Splits other, int from) {
    set(
        row,
        other.slots[from],
        other.processes[from],
        other.steps[from],
        other.firstChanges[from],
        other.changeCounts[from],
        other.offsets[from]);
  }

  private void set(int row, int slot, int process, Steps of, int first, int count, int offset) {
    slots[row] = slot;
    processes[row] = process;
    steps[row] = of;
    firstChanges[row] = first;
    changeCounts[row] = count;
    offsets[row] = offset;
  }
}
