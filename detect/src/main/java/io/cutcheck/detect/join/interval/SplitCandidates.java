package io.cutcheck.detect.join.interval;

import java.util.Arrays;

/**
 * The best place to split a case in which some value is not constant. There is one for each level
 * of aggregates, since an aggregate splits the ranges of its own names itself and passes on the
 * rest. The cut belongs to level 0.
 */
public final class SplitCandidates {
  private final NameCursor[] cursors;
  private final int[] processes;
  private final int[] states;
  private final int[] weights;

  public SplitCandidates(int level) {
    cursors = new NameCursor[level + 1];
    processes = new int[level + 1];
    states = new int[level + 1];
    weights = new int[level + 1];
  }

  public void clear() {
    Arrays.fill(weights, 0);
  }

  /**
   * Proposes to part the states below this one from the others. The greatest weight wins.
   *
   * @param cursor the name whose range to split, or null to split the cut
   * @param weight positive: about how many changes the range has
   */
  void propose(NameCursor cursor, int process, int state, int weight) {
    int level = cursor == null ? 0 : cursor.level();
    if (weight > weights[level]) {
      cursors[level] = cursor;
      processes[level] = process;
      states[level] = state;
      weights[level] = weight;
    }
  }

  /** Proposes the other's candidates of the levels below this one. */
  public void proposeAll(SplitCandidates other, int belowLevel) {
    for (int level = 0; level < belowLevel; level++) {
      if (other.weights[level] > 0) {
        propose(
            other.cursors[level],
            other.processes[level],
            other.states[level],
            other.weights[level]);
      }
    }
  }

  /** 0 if there is no candidate at this level. */
  public int weight(int level) {
    return weights[level];
  }

  public NameCursor cursor(int level) {
    return cursors[level];
  }

  public int process(int level) {
    return processes[level];
  }

  public int state(int level) {
    return states[level];
  }
}
