package io.cutcheck.verify.order;

import io.cutcheck.verify.run.Run;

/**
 * Tells roughly which state of a process is the last whose label is at most a given one. Each
 * process's labels are divided into equal buckets, of a few states on average.
 */
public final class LabelIndex {
  private static final int FEW_STATES = 4;

  // By process: its first bucket, and by how many bits a label is shifted to give one.
  private final int[] firstBucket;
  private final int[] shifts;

  /** By bucket, the last state of all earlier ones. Each process has an empty one at its end. */
  private final int[] statesBefore;

  LabelIndex(Run run, int[] labels) {
    firstBucket = new int[run.processes() + 1];
    shifts = new int[run.processes()];
    for (int process = 0; process < shifts.length; process++) {
      firstBucket[process + 1] = firstBucket[process] + run.length(process) / FEW_STATES + 2;
    }
    statesBefore = new int[firstBucket[shifts.length]];
    for (int process = 0; process < shifts.length; process++) {
      fill(process, labels, run.first(process), run.length(process));
    }
  }

  private void fill(int process, int[] labels, int firstEvent, int length) {
    int last = length;
    while (last > 0 && labels[firstEvent + last - 1] == EventLabels.NEVER) {
      last--;
    }
    int width = last == 0 ? 0 : labels[firstEvent + last - 1] / (length / FEW_STATES + 1);
    shifts[process] = Integer.SIZE - Integer.numberOfLeadingZeros(width);
    for (int state = 1; state <= length; state++) {
      statesBefore[bucket(process, labels[firstEvent + state - 1]) + 1] = state;
    }
    for (int at = firstBucket[process], end = firstBucket[process + 1], most = 0; at < end; at++) {
      statesBefore[at] = most = Math.max(most, statesBefore[at]);
    }
  }

  /**
   * The state sought lies between the {@link #stateBefore} this bucket and that before the next.
   */
  public int bucket(int process, int label) {
    int first = firstBucket[process];
    return first + Math.min(label >> shifts[process], firstBucket[process + 1] - 2 - first);
  }

  public int stateBefore(int bucket) {
    return statesBefore[bucket];
  }
}
